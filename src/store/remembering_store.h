// A store for objects that never change. Those that it has read lately need the store no more.
#pragma once

#include "base/recent.h"
#include "store/store.h"

namespace patchcensus {

class RememberingStore final : public Store {
 public:
  RememberingStore(Store& store, Recent<std::string>& objects) : store_(store), objects_(objects) {}

  Result<std::string> get(const std::string& key) override {
    TRY_ASSIGN(const auto kept, objects_.get(key, [&] {
      return store_.get(key).map(
          [](std::string bytes) { return std::make_shared<const std::string>(std::move(bytes)); });
    }));
    return *kept;
  }

  Result<> put(const std::string& key, std::string_view bytes) override {
    return store_.put(key, bytes);
  }
  Result<> remove(const std::string& key) override { return store_.remove(key); }
  Result<std::vector<ObjectInfo>> list(const std::string& folder) override {
    return store_.list(folder);
  }
  Result<std::vector<std::string>> list_folders(const std::string& folder) override {
    return store_.list_folders(folder);
  }

 private:
  Store& store_;
  Recent<std::string>& objects_;
};

}  // namespace patchcensus
