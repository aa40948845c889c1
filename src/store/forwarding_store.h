// Passes each call on to another store. A wrapper overrides the calls that it changes.
#pragma once

#include "store/store.h"

namespace patchcensus {

// Ranges and copies go through the wrapper's own get() and put(), so that it sees them.
class ForwardingStore : public Store {
 public:
  explicit ForwardingStore(Store& store) : store_(store) {}

  Result<> put(const std::string& key, std::string_view bytes) override {
    return store_.put(key, bytes);
  }
  Result<std::string> get(const std::string& key) override { return store_.get(key); }
  Result<> remove(const std::string& key) override { return store_.remove(key); }
  Result<std::vector<ObjectInfo>> list(const std::string& folder) override {
    return store_.list(folder);
  }
  Result<std::vector<std::string>> list_folders(const std::string& folder) override {
    return store_.list_folders(folder);
  }

 protected:
  [[nodiscard]] Store& inner() const { return store_; }

 private:
  Store& store_;
};

}  // namespace patchcensus
