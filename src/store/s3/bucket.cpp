#include "store/s3/bucket.h"

#include <openssl/evp.h>
#include <algorithm>
#include <array>

#include "base/text.h"
#include "net/base64.h"
#include "store/s3/endpoint.h"
#include "store/s3/refusal.h"
#include "store/s3_xml.h"

namespace patchcensus {
namespace {

constexpr int most_corrections = 3;  // The region, the checksum and the keys.

// Of Amazon, Ceph and MinIO.
constexpr std::array<std::string_view, 7> codes_of_bad_keys{
    "ExpiredToken",    "InvalidAccessKeyId",    "InvalidToken",        "InvalidTokenId",
    "InvalidSecurity", "SignatureDoesNotMatch", "TokenRefreshRequired"};

std::string md5_header(std::string_view body) {
  std::string digest(16, '\0');
  EVP_Digest(body.data(), body.size(), reinterpret_cast<unsigned char*>(digest.data()), nullptr,
             EVP_md5(), nullptr);
  return "content-md5:" + to_base64(digest);
}

std::string region_in(const HttpResponse& response) {
  const auto header = response.headers.find("x-amz-bucket-region");
  return header != response.headers.end() ? header->second
                                          : xml_text(response.body, "Error.Region");
}

Result<HttpResponse> tidied(const HttpRequest& request, const AwsKeys& keys,
                            Result<HttpResponse> response) {
  // Amazon's refusals quote the request.
  if (response && response->status >= 300) hide_secret(response->body, keys.session_token);
  // Readers of ranges go by the status, which is 400 for a key that is too long to exist.
  if (response && response->status == 400 && refusal_in(request, *response) == Refusal::absent)
    response->status = 404;
  return response;
}

}  // namespace

Bucket::Bucket(StoreSettings settings, std::string name)
    : settings_(std::move(settings)), name_(std::move(name)) {
  settings_.region = region_of(settings_);
  if (!settings_.looks_for_keys()) return;
  found_keys_ = KeyCache::shared({.profile = settings_.profile,
                                  .sts_endpoint = sts_endpoint_for(settings_),
                                  .ca_file = settings_.ca_file,
                                  .region = settings_.region,
                                  .is_for_amazon = is_amazons(settings_.endpoint)});
}

std::string Bucket::url() const {
  return bucket_url(settings_, name_, demands().region);
}

std::string Bucket::describe_keys() const {
  const FoundKeys used = keys().value_or(FoundKeys());
  return used.keys.access_key.empty() ? "" : "the keys from " + used.origin;
}

// An import makes a Bucket for each file that it opens, so this is kept for the whole process.
Bucket::Demands Bucket::demands(const std::optional<Demands>& learnt) const {
  static std::mutex mutex;
  static auto* const all = new std::map<std::string, Demands>;  // Threads may outlive main.
  const std::string place = settings_.endpoint + " " + name_;
  const std::lock_guard lock(mutex);
  if (learnt) (*all)[place] = *learnt;
  return all->contains(place) ? all->at(place) : Demands();
}

// A bucket with object lock wants an MD5 of each body. No other is made to wait for one.
Bucket::Demands Bucket::demands_in(const HttpResponse& refusal, Demands before) const {
  if (refusal.status != 400 && refusal.status / 100 != 3) return before;
  before.needs_md5 |= in_lower_case(refusal.body).find("content-md5") != std::string::npos;
  std::string region = region_in(refusal);
  if (region.empty() && s3_error_code(refusal.body) == "PermanentRedirect") {
    region = send({.method = "HEAD", .url = "/"}, {}, before).map(region_in).value_or("");
  }
  if (is_region_name(region)) before.region = region;
  return before;
}

// Where there are no keys at all, the server may well need none.
Result<FoundKeys> Bucket::keys() const {
  if (!found_keys_) {
    return FoundKeys{{settings_.access_key, settings_.secret_key}, "the configuration"};
  }
  auto found = found_keys_->keys();
  return found || found.error().problem != Problem::not_found ? found : FoundKeys();
}

Result<Bucket::Signing> Bucket::signing() const {
  TRY_ASSIGN(FoundKeys used, keys());
  return Signing{std::move(used), demands()};
}

HttpRequest Bucket::signed_request(HttpRequest request, const Signing& signing) const {
  const AwsKeys& keys = signing.used.keys;
  const Demands& demands = signing.met;
  request.url.insert(0, bucket_url(settings_, name_, demands.region));
  request.tls.ca_file = settings_.ca_file;
  request.slow_connect_timeout = std::chrono::seconds(10);
  if (settings_.requester_pays) request.headers.emplace_back("x-amz-request-payer:requester");
  if (demands.needs_md5 && request.method == "PUT") {
    request.headers.push_back(md5_header(request.body));
  }
  if (!keys.access_key.empty()) {
    sign(request, keys, demands.region.empty() ? settings_.region : demands.region, "s3",
         std::time(nullptr));
  }
  return request;
}

Result<HttpResponse> Bucket::send(const HttpRequest& request, const AwsKeys& keys,
                                  const Demands& demands) const {
  return tidied(request, keys, http_call(signed_request(request, {{keys}, demands})));
}

std::string Bucket::last_path_read(const std::string& learnt) const {
  static std::mutex mutex;
  static auto* const all = new std::map<std::string, std::string>;  // Threads may outlive main.
  const std::lock_guard lock(mutex);
  std::string& path = (*all)[settings_.endpoint + " " + name_ + " " + settings_.profile];
  if (!learnt.empty()) path = learnt;
  return path;
}

bool Bucket::still_reads(const AwsKeys& keys, HttpRequest like, const Demands& demands) const {
  like.url = last_path_read();
  if (like.url.empty()) return false;
  like.headers = {"Range: bytes=0-0"};
  like.on_body = [](std::string_view /*unwanted*/) { return true; };
  like.on_headers = nullptr;
  const auto response = send(like, keys, demands);
  return response && response->status < 300;
}

Result<HttpResponse> Bucket::call(const HttpRequest& request) const {
  TRY_ASSIGN(const Signing first, signing());
  return conclude(request, first, http_call(signed_request(request, first)));
}

// Only a request that was turned away is sent again, so none takes effect twice.
Result<HttpResponse> Bucket::conclude(const HttpRequest& request, Signing signing,
                                      Result<HttpResponse> first) const {
  FoundKeys& used = signing.used;
  Demands& met = signing.met;
  first = tidied(request, used.keys, std::move(first));
  const bool is_read =
      (request.method == "GET" || request.method == "HEAD") && request.url.starts_with('/');
  bool are_keys_proven = false;
  for (int corrections = 0;; ++corrections) {
    TRY_ASSIGN(HttpResponse response,
               corrections == 0 ? std::exchange(first, {}) : send(request, used.keys, met));
    if (response.status < 300 && is_read && found_keys_) std::ignore = last_path_read(request.url);
    if (response.status < 300 || response.status > 403) return response;
    const bool may_correct = corrections < most_corrections;
    if (const Demands asked = demands_in(response, met); asked != met && may_correct) {
      met = demands(asked);
      continue;
    }
    const bool are_bad = std::ranges::count(codes_of_bad_keys, s3_error_code(response.body)) > 0;
    // Ceph says no more than AccessDenied to keys that have expired.
    if (found_keys_ && (are_bad || response.status > 400)) {
      const auto fresh = found_keys_->fresh_keys();
      // Keys that may not list get 403 for an absent object. Such an answer stands if the same keys
      // read another object just before and just after it.
      if (!fresh && !are_bad && is_read && still_reads(used.keys, request, met)) {
        if (std::exchange(are_keys_proven, true)) return response;
        continue;
      }
      if (!fresh) {
        const auto& [problem, message] = fresh.error();
        return fail(problem == Problem::not_found ? Problem::denied : problem, "{} answered {}. {}",
                    url(), describe_refusal(response), message);
      }
      if (std::exchange(used, *fresh).keys != fresh->keys && may_correct) continue;
    }
    if (!are_bad) return response;
    return fail(Problem::denied, "{} refused the keys from {} with {}; correct or renew them.",
                url(), used.origin, describe_refusal(response));
  }
}

}  // namespace patchcensus
