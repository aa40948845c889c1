#include "store/promised.h"

#include <algorithm>

namespace patchcensus {
namespace {

constexpr std::string_view before_a_key = "The stored object ";
constexpr std::string_view after_an_unreadable_key = " stays unreadable. ";
const std::string spares_ending = ".spare/";

// `call` is given the key, and then that of a spare if the object is missing.
template <class Call>
auto on_object_or_spare(Store& store, const std::string& key, Call call) -> decltype(call(key)) {
  auto outcome = call(key);
  if (outcome || outcome.error().problem != Problem::not_found) return outcome;
  const auto spares = store.list(key + spares_ending);
  if (!spares && spares.error().problem == Problem::unavailable) return fail(spares.error());
  const ObjectInfo* spare = spares ? find_promised(*spares, key) : nullptr;
  return spare ? call(spare->key) : outcome;
}

}  // namespace

tl::unexpected<Error> damaged_object(std::string_view key, std::string_view flaw,
                                     std::string_view remedy) {
  return fail(Problem::damaged, "{}{} {}; {}.", before_a_key, key, flaw, remedy);
}

// It reads the sentence, since that is all that comes back from a worker.
std::string missing_object_of(const Error& error) {
  const size_t at = error.message.find(before_a_key);
  if (error.problem != Problem::damaged || at == std::string::npos) return "";
  const std::string rest = error.message.substr(at + before_a_key.size());
  const std::string key = rest.substr(0, rest.find(' '));
  const bool is_missing =
      rest.starts_with(key + " is missing") || rest.starts_with(key + " was written,");
  return is_missing ? key : "";
}

tl::unexpected<Error> unreadable_object(std::string_view key, std::string_view cause) {
  return fail(Problem::damaged, "{}{}{}{}", before_a_key, key, after_an_unreadable_key, cause);
}

std::string unreadable_object_in(std::string_view text) {
  const size_t end = text.find(after_an_unreadable_key);
  const size_t at = text.substr(0, end).rfind(before_a_key);
  if (end == text.npos || at == text.npos) return "";
  return std::string(text.substr(0, end).substr(at + before_a_key.size()));
}

Result<std::string> promised(Result<std::string> outcome, std::string_view key,
                             std::string_view remedy) {
  if (outcome || outcome.error().problem != Problem::not_found) return outcome;
  return damaged_object(key, "is missing", remedy);
}

Result<std::string> get_promised(Store& store, const std::string& key, std::string_view remedy,
                                 std::optional<uint64_t> prefix_bytes) {
  const auto get = [&](const std::string& each) {
    return prefix_bytes ? store.get_prefix(each, *prefix_bytes) : store.get(each);
  };
  return promised(on_object_or_spare(store, key, get), key, remedy);
}

Result<std::string> get_promised_range(Store& store, const std::string& key,
                                       std::string_view remedy, uint64_t offset,
                                       uint64_t size_bytes) {
  const auto get = [&](const std::string& each) {
    return store.get_range(each, offset, size_bytes);
  };
  return promised(on_object_or_spare(store, key, get), key, remedy);
}

Result<> copy_and_compare(Store& store, const std::string& from, const std::string& to) {
  TRY(store.copy(from, to));
  if (!store.is_remote()) return {};  // Those bytes have passed through here.
  TRY_ASSIGN(const std::string original, store.get(from));
  return store.get(to) == original ? Result<>() : store.put(to, original);
}

Result<> make_spare(Store& store, const std::string& key, uint64_t generation) {
  const std::string spare = key + spares_ending + std::to_string(generation);
  auto copied = on_object_or_spare(store, key, [&](const std::string& from) {
    return from == spare ? Result<>() : copy_and_compare(store, from, spare);
  });
  if (copied || copied.error().problem != Problem::not_found) return copied;
  return damaged_object(key, "is missing", "restore it");
}

bool is_spare(const std::string& key) {
  return key.find(spares_ending) != std::string::npos && !key.ends_with(".tmp");
}

const ObjectInfo* find_promised(const std::vector<ObjectInfo>& objects, const std::string& key) {
  auto at = std::ranges::lower_bound(objects, key, {}, &ObjectInfo::key);
  if (at != objects.end() && at->key == key) return &*at;
  const std::string spares = key + spares_ending;
  for (at = std::ranges::lower_bound(objects, spares, {}, &ObjectInfo::key);
       at != objects.end() && at->key.starts_with(spares); ++at) {
    if (is_spare(at->key)) return &*at;
  }
  return nullptr;
}

Result<> check_present(Store& store, const std::string& folder,
                       const std::vector<std::string>& keys) {
  if (keys.empty()) return {};
  TRY_ASSIGN(const auto objects, store.list(folder));
  for (const std::string& key : keys) {
    if (find_promised(objects, key)) continue;
    return damaged_object(key, "was written, but is not there",
                          "check that every node has the store itself and not a copy of it");
  }
  return {};
}

}  // namespace patchcensus
