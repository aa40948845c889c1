// A node's store, which tells of each write that the node saw fail. Some of those never leave it.
#pragma once

#include <functional>

#include "store/forwarding_store.h"

namespace patchcensus::sim {

class WatchedStore final : public ForwardingStore {
 public:
  WatchedStore(Store& store, std::function<void(const std::string& key)> on_put_refused)
      : ForwardingStore(store), on_put_refused_(std::move(on_put_refused)) {}

  Result<> put(const std::string& key, std::string_view bytes) override {
    Result<> outcome = inner().put(key, bytes);
    if (!outcome) on_put_refused_(key);
    return outcome;
  }
  Result<std::string> get_range(const std::string& key, uint64_t offset,
                                uint64_t size_bytes) override {
    return inner().get_range(key, offset, size_bytes);
  }
  Result<> copy(const std::string& from, const std::string& to) override {
    return inner().copy(from, to);
  }

 private:
  const std::function<void(const std::string& key)> on_put_refused_;
};

}  // namespace patchcensus::sim
