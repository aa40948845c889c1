// Keeps open the few things that were used last. For many threads at once.
#pragma once

#include <algorithm>
#include <functional>
#include <list>
#include <memory>
#include <mutex>

#include "base/result.h"

namespace patchcensus {

template <class Thing>
class Recent {
 public:
  using Shared = std::shared_ptr<const Thing>;

  explicit Recent(size_t most) : most_(most) {}

  // Others need not wait while `open` runs.
  [[nodiscard]] Result<Shared> get(const std::string& key,
                                   const std::function<Result<Shared>()>& open) {
    std::unique_lock lock(mutex_);
    if (Shared known = take_known(key)) return known;
    lock.unlock();
    TRY_ASSIGN(Shared thing, open());
    lock.lock();
    if (Shared known = take_known(key)) return known;  // Another thread has opened it meanwhile.
    kept_.emplace_front(key, thing);
    if (kept_.size() > most_) kept_.pop_back();
    return thing;
  }

 private:
  using Kept = std::pair<std::string, Shared>;

  // Null if it is not kept. Asking counts as using it.
  Shared take_known(const std::string& key) {
    const auto known = std::ranges::find(kept_, key, &Kept::first);
    if (known == kept_.end()) return nullptr;
    kept_.splice(kept_.begin(), kept_, known);
    return known->second;
  }

  size_t most_;
  std::mutex mutex_;
  std::list<Kept> kept_;  // The latest first.
};

}  // namespace patchcensus
