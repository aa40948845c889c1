#include "store/store.h"

#include <thread>
#include <utility>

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

Result<std::shared_ptr<Store>> wait_for_store(const StoreSettings& settings,
                                              const std::function<void(const std::string&)>& tell) {
  for (std::string reason;; std::this_thread::sleep_for(std::chrono::milliseconds(200))) {
    auto store = open_store(settings);
    if (store || store.error().problem != Problem::unavailable) return store;
    if (std::exchange(reason, store.error().message) != store.error().message) tell(reason);
  }
}

}  // namespace patchcensus
