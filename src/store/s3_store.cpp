#include "store/s3_store.h"

#include <algorithm>

#include "base/pulse.h"
#include "net/url.h"
#include "store/keys.h"
#include "store/s3/calls.h"
#include "store/s3/endpoint.h"
#include "store/s3/refusal.h"
#include "store/s3_xml.h"
#include "store/stamps.h"

namespace patchcensus {
namespace {

constexpr const char* of_bytes = "Content-Type: application/octet-stream";

class S3Store final : public Store {
 public:
  S3Store(Bucket bucket, std::string prefix, BucketUse use)
      : calls_(std::move(bucket), use), prefix_(std::move(prefix)) {}

  [[nodiscard]] size_t puts_at_once() const override { return 8; }

  Result<> put(const std::string& key, std::string_view bytes) override {
    const auto outcome = call_on_object("PUT", key, bytes);
    if (outcome) return {};
    // A write needs no object to be there, so that answer is the store's own trouble.
    const bool is_odd = outcome.error().problem == Problem::not_found;
    return fail(is_odd ? Error{Problem::unavailable, outcome.error().message} : outcome.error());
  }

  Result<std::string> get(const std::string& key) override { return get_range(key, 0, UINT64_MAX); }

  Result<std::string> get_range(const std::string& key, uint64_t offset,
                                uint64_t size_bytes) override {
    const StoreRange range{key, offset, size_bytes};
    return std::move(get_ranges({&range, 1}).front());
  }

  std::vector<Result<std::string>> get_ranges(std::span<const StoreRange> ranges) override {
    std::vector<Result<std::string>> outcomes(ranges.size());
    std::vector<BucketCalls::Read> reads;
    for (size_t i = 0; i < ranges.size(); ++i) {
      const Result<> is_valid = check_key(ranges[i].key);
      is_valid ? reads.push_back(read_of(ranges[i])) : void(outcomes[i] = fail(is_valid.error()));
    }
    auto bodies = calls_.read(reads);
    for (size_t i = 0, read = 0; i < ranges.size(); ++i) {
      if (!outcomes[i]) continue;
      auto& bytes = outcomes[i] = std::move(bodies[read++]);
      const auto& [key, offset, size_bytes] = ranges[i];
      if (bytes && bytes->size() > size_bytes)  // It ignored the range.
        bytes = bytes->substr(std::min<size_t>(offset, bytes->size()), size_bytes);
    }
    return outcomes;
  }

  // S3 sends the status before it copies, so only the body tells whether that went well.
  // Servers have many ways to say that they cannot copy. Reading and writing needs none of them
  // understood, and fails in its turn if the store is in trouble.
  Result<> copy(const std::string& from, const std::string& to) override {
    TRY(check_key(from));
    TRY(check_key(to));
    const std::string source = "/" + percent_encode(calls_.bucket().name()) + path_of(from);
    const auto xml = call("PUT", path_of(to), {}, "x-amz-copy-source:" + source,
                          /*is_sent_once=*/true);
    if (xml && xml->find("</CopyObjectResult>") != xml->npos) return {};
    return Store::copy(from, to);
  }

  Result<> remove(const std::string& key) override {
    const auto outcome = call_on_object("DELETE", key);
    if (!outcome && outcome.error().problem != Problem::not_found) return fail(outcome.error());
    return {};
  }

  Result<> remove_markers(const std::string& folder) override {
    TRY_ASSIGN(const S3Page all, all_pages(folder, /*stop_at_slashes=*/false));
    // Some servers remove all that lies below a marker with it.
    if (!std::ranges::all_of(all.objects, [](auto& object) { return object.key.ends_with('/'); }))
      return {};
    for (const ObjectInfo& object : all.objects) {
      if (!object.key.starts_with(prefix_ + folder)) continue;
      const std::string marker = object.key.substr(prefix_.size());
      if (!check_folder(marker)) continue;
      const auto outcome = call("DELETE", path_of(marker), {});
      if (!outcome && outcome.error().problem != Problem::not_found) return fail(outcome.error());
    }
    return {};
  }

  Result<std::vector<ObjectInfo>> list(const std::string& folder) override {
    TRY_ASSIGN(S3Page all, all_pages(folder, /*stop_at_slashes=*/false));
    // Other tools leave empty objects that stand for folders.
    std::erase_if(all.objects, [&](const ObjectInfo& object) {
      return object.key.ends_with('/') || !object.key.starts_with(prefix_);
    });
    for (ObjectInfo& object : all.objects) object.key.erase(0, prefix_.size());
    std::ranges::sort(all.objects, {}, &ObjectInfo::key);
    return std::move(all.objects);
  }

  Result<std::vector<std::string>> list_folders(const std::string& folder) override {
    TRY_ASSIGN(const S3Page all, all_pages(folder, /*stop_at_slashes=*/true));
    const size_t start = prefix_.size() + folder.size();
    std::vector<std::string> names;
    for (const std::string& path : all.prefixes) {
      if (path.size() > start + 1) names.push_back(path.substr(start, path.size() - start - 1));
    }
    std::ranges::sort(names);
    names.erase(std::unique(names.begin(), names.end()), names.end());
    return names;
  }

 private:
  Result<std::string> call(std::string method, const std::string& target, std::string_view body,
                           std::string header = of_bytes, bool is_sent_once = false) {
    HttpRequest request = BucketCalls::request(std::move(method), target, std::move(header), body);
    request.is_sent_once = is_sent_once;
    return calls_.call(request);
  }

  // A node finds out where it is by a few reads, which must not wait behind those of tasks.
  [[nodiscard]] BucketCalls::Read read_of(const StoreRange& range) const {
    const auto& [key, offset, size_bytes] = range;
    HttpRequest request = BucketCalls::request(
        "GET", path_of(key),
        range.is_whole() ? of_bytes
                         : fmt::format("Range: bytes={}-{}", offset, offset + size_bytes - 1));
    return {std::move(request), size_bytes,
            /*is_paced=*/!key.starts_with("identity/") && !key.starts_with("ledger/")};
  }

  Result<std::string> call_on_object(std::string method, const std::string& key,
                                     std::string_view body = {}) {
    TRY(check_key(key));
    const bool puts_a_stamp = method == "PUT" && Stamp::from_key(key);
    return call(std::move(method), path_of(key), body, of_bytes, puts_a_stamp);
  }

  [[nodiscard]] std::string path_of(const std::string& key) const {
    return "/" + percent_encode(prefix_ + key, "-._~/");
  }

  Result<S3Page> page(const std::string& folder, bool stop_at_slashes, const std::string& token) {
    // The query is signed as it stands, so it must be in canonical order already.
    std::string query = "?";
    if (!token.empty()) query += "continuation-token=" + percent_encode(token) + "&";
    if (stop_at_slashes) query += "delimiter=%2F&";
    query += "list-type=2&prefix=" + percent_encode(prefix_ + folder);
    TRY_ASSIGN(const std::string xml, call("GET", query, {}));
    auto parsed = parse_s3_page(xml);
    if (!parsed || (!token.empty() && parsed->next_token == token)) {
      return fail(Problem::unavailable, "{} sent no usable listing; check that it is an S3 bucket.",
                  calls_.bucket().url());
    }
    return std::move(*parsed);
  }

  Result<S3Page> all_pages(const std::string& folder, bool stop_at_slashes) {
    TRY(check_folder(folder));
    S3Page all;
    do {
      TRY_ASSIGN(const S3Page next, page(folder, stop_at_slashes, all.next_token));
      all.objects.insert(all.objects.end(), next.objects.begin(), next.objects.end());
      all.prefixes.insert(all.prefixes.end(), next.prefixes.begin(), next.prefixes.end());
      all.next_token = next.next_token;
      show_life();
    } while (!all.next_token.empty());
    return all;
  }

  BucketCalls calls_;
  const std::string prefix_;  // Empty, or ending in a slash.
};

Result<std::shared_ptr<Store>> open_as(BucketUse use, const StoreSettings& settings) {
  TRY(check_s3_address(settings));
  auto [bucket, prefix] = bucket_and_key(settings.location);
  if (!prefix.empty() && !prefix.ends_with('/')) prefix += '/';
  return std::make_shared<S3Store>(Bucket(settings, bucket), prefix, use);
}

}  // namespace

bool says_bucket_is_full(const Error& error) {
  return error.message.find(advice_if_full) != std::string::npos;
}

bool says_bucket_is_busy(const Error& error) {
  return error.message.find(advice_if_busy) != std::string::npos;
}

bool says_endpoint_names_bucket(const Error& error) {
  return error.message.find(advice_if_named_twice) != std::string::npos;
}

bool says_object_is_archived(const Error& error) {
  return error.message.find(" InvalidObjectState") != std::string::npos;
}

Result<std::shared_ptr<Store>> open_s3_store(const StoreSettings& settings) {
  return open_as(BucketUse::store, settings);
}

Result<std::shared_ptr<Store>> open_s3_source(const StoreSettings& settings) {
  return open_as(BucketUse::source, settings);
}

Result<StoreSettings> settings_for(const std::string& url, const S3Sources& sources) {
  StoreSettings best;
  for (const StoreSettings& source : sources) {
    if (is_below(url, source.location) && source.location.size() > best.location.size())
      best = source;
  }
  if (best.endpoint.empty()) {
    return fail(Problem::bad_input,
                "No S3 endpoint is configured for {}; ask an admin to add it to s3_sources.", url);
  }
  best.location = url;
  return best;
}

}  // namespace patchcensus
