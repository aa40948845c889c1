#include "store/promised.h"

#include <algorithm>

namespace patchcensus {

tl::unexpected<Error> damaged_object(std::string_view key, std::string_view flaw,
                                     std::string_view remedy) {
  return fail(Problem::damaged, "The stored object {} {}; {}.", key, flaw, remedy);
}

Result<std::string> promised(Result<std::string> outcome, std::string_view key,
                             std::string_view remedy) {
  if (outcome || outcome.error().problem != Problem::not_found) return outcome;
  return damaged_object(key, "is missing", remedy);
}

Result<std::string> get_promised(Store& store, const std::string& key, std::string_view remedy) {
  return promised(store.get(key), key, remedy);
}

Result<> check_present(Store& store, const std::string& folder,
                       const std::vector<std::string>& keys) {
  if (keys.empty()) return {};
  TRY_ASSIGN(const auto objects, store.list(folder));
  for (const std::string& key : keys) {
    if (std::ranges::binary_search(objects, key, {}, &ObjectInfo::key)) continue;
    return damaged_object(key, "was written, but is not there",
                          "check that every node has the store itself and not a copy of it");
  }
  return {};
}

}  // namespace patchcensus
