// A store that notes the keys which are put, so that they can all be looked for afterwards.
#pragma once

#include <mutex>

#include "store/forwarding_store.h"

namespace patchcensus {

class RecordingStore final : public ForwardingStore {
 public:
  RecordingStore(Store& store, std::vector<std::string>& keys)
      : ForwardingStore(store), keys_(keys) {}

  Result<> put(const std::string& key, std::string_view bytes) override {
    TRY(inner().put(key, bytes));
    const std::lock_guard lock(mutex_);
    keys_.push_back(key);
    return {};
  }
  [[nodiscard]] size_t puts_at_once() const override { return inner().puts_at_once(); }

 private:
  std::mutex mutex_;
  std::vector<std::string>& keys_;
};

}  // namespace patchcensus
