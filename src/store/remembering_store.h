// A store for objects that never change. Those that it has read lately need the store no more.
#pragma once

#include "base/recent.h"
#include "store/forwarding_store.h"

namespace patchcensus {

class RememberingStore final : public ForwardingStore {
 public:
  RememberingStore(Store& store, Recent<std::string>& objects)
      : ForwardingStore(store), objects_(objects) {}

  Result<std::string> get(const std::string& key) override {
    TRY_ASSIGN(const auto kept, objects_.get(key, [&] {
      return inner().get(key).map(
          [](std::string bytes) { return std::make_shared<const std::string>(std::move(bytes)); });
    }));
    return *kept;
  }

 private:
  Recent<std::string>& objects_;
};

}  // namespace patchcensus
