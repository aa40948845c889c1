#include "store/store.h"

#include "store/folder_store.h"
#include "store/s3_store.h"

namespace patchcensus {

bool is_s3(const StoreSettings& store) {
  return store.location.starts_with("s3://");
}

Result<std::shared_ptr<Store>> open_store(const StoreSettings& settings) {
  if (is_s3(settings)) return open_s3_store(settings);
  return open_folder_store(settings.location);
}

}  // namespace patchcensus
