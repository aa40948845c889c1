#include "store/store.h"

#include "store/folder_store.h"
#include "store/s3_store.h"

namespace patchcensus {

std::vector<Result<std::string>> Store::get_ranges(std::span<const StoreRange> ranges) {
  std::vector<Result<std::string>> outcomes;
  outcomes.reserve(ranges.size());
  for (const StoreRange& range : ranges) {
    outcomes.push_back(range.is_whole() ? get(range.key)
                                        : get_range(range.key, range.offset, range.size_bytes));
  }
  return outcomes;
}

bool is_s3(const StoreSettings& store) {
  return store.location.starts_with("s3://");
}

Result<std::shared_ptr<Store>> open_store(const StoreSettings& settings) {
  if (is_s3(settings)) return open_s3_store(settings);
  return open_folder_store(settings.location);
}

}  // namespace patchcensus
