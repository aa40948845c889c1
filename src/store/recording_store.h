// A store that notes the keys which are put, so that they can all be looked for afterwards.
#pragma once

#include <mutex>

#include "store/store.h"

namespace patchcensus {

class RecordingStore final : public Store {
 public:
  RecordingStore(Store& store, std::vector<std::string>& keys) : store_(store), keys_(keys) {}

  Result<> put(const std::string& key, std::string_view bytes) override {
    TRY(store_.put(key, bytes));
    const std::lock_guard lock(mutex_);
    keys_.push_back(key);
    return {};
  }
  Result<> remove(const std::string& key) override { return store_.remove(key); }
  Result<std::string> get(const std::string& key) override { return store_.get(key); }
  Result<std::vector<ObjectInfo>> list(const std::string& folder) override {
    return store_.list(folder);
  }
  Result<std::vector<std::string>> list_folders(const std::string& folder) override {
    return store_.list_folders(folder);
  }
  [[nodiscard]] size_t puts_at_once() const override { return store_.puts_at_once(); }

 private:
  Store& store_;
  std::mutex mutex_;
  std::vector<std::string>& keys_;
};

}  // namespace patchcensus
