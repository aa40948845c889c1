// A node's store, which tells of each write that the node saw fail. Some of those never leave it.
#pragma once

#include <functional>

#include "store/store.h"

namespace patchcensus::sim {

class WatchedStore final : public Store {
 public:
  WatchedStore(Store& store, std::function<void(const std::string& key)> on_put_refused)
      : store_(store), on_put_refused_(std::move(on_put_refused)) {}

  Result<> put(const std::string& key, std::string_view bytes) override {
    Result<> outcome = store_.put(key, bytes);
    if (!outcome) on_put_refused_(key);
    return outcome;
  }
  Result<std::string> get(const std::string& key) override { return store_.get(key); }
  Result<std::string> get_range(const std::string& key, uint64_t offset,
                                uint64_t size_bytes) override {
    return store_.get_range(key, offset, size_bytes);
  }
  Result<> copy(const std::string& from, const std::string& to) override {
    return store_.copy(from, to);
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
  const std::function<void(const std::string& key)> on_put_refused_;
};

}  // namespace patchcensus::sim
