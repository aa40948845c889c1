#include "store/promised.h"

namespace patchcensus {

tl::unexpected<Error> damaged_object(std::string_view key, std::string_view flaw,
                                     std::string_view remedy) {
  return fail(Problem::damaged, "The stored object {} {}; {}.", key, flaw, remedy);
}

Result<std::string> get_promised(Store& store, const std::string& key, std::string_view remedy) {
  auto bytes = store.get(key);
  if (bytes || bytes.error().problem != Problem::not_found) return bytes;
  return damaged_object(key, "is missing", remedy);
}

}  // namespace patchcensus
