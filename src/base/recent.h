// Keeps open the few things that were used last, within a number and a budget of memory. The very
// last is kept whatever its size. For many threads at once.
#pragma once

#include <algorithm>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "base/memory_meter.h"

namespace patchcensus {

template <class Thing>
class Recent {
 public:
  using Shared = std::shared_ptr<const Thing>;

  Recent(size_t most, int64_t budget_bytes) : most_(most), budget_bytes_(budget_bytes) {}

  // Others need not wait while `open` runs.
  [[nodiscard]] Result<Shared> get(const std::string& key,
                                   const std::function<Result<Shared>()>& open) {
    MemoryMeter size;  // What is kept for all tasks counts against none of them.
    const MeteredMemory metered(size);
    std::unique_lock lock(mutex_);
    if (Shared known = take_known(key)) return known;
    evict(0);
    lock.unlock();
    size.held_bytes = 0;
    TRY_ASSIGN(Shared thing, open());
    lock.lock();
    if (Shared known = take_known(key)) return known;  // Another thread has opened it meanwhile.
    keep({key, thing, std::max<int64_t>(0, size.held_bytes)});
    evict(1);
    return thing;
  }

  // For a thing that is open already. It is not kept if it exceeds the budget by itself.
  void put(const std::string& key, Shared thing, int64_t bytes) {
    if (bytes > budget_bytes_) return;
    const std::lock_guard lock(mutex_);
    keep({key, std::move(thing), bytes});
    evict(1);
  }

  [[nodiscard]] bool has(const std::string& key) {
    const std::lock_guard lock(mutex_);
    return take_known(key) != nullptr;
  }

  // Null if it is not kept. Afterwards it is not.
  [[nodiscard]] Shared take(const std::string& key) {
    const std::lock_guard lock(mutex_);
    Shared known = take_known(key);
    if (known) drop(kept_.begin());
    return known;
  }

  // Drops those whose keys begin with `prefix`, if nobody has held them or asked for them during
  // the last `rounds` calls of this.
  void drop_idle(std::string_view prefix, int rounds) {
    std::list<Kept> idle;  // They are closed once the lock is released.
    const std::lock_guard lock(mutex_);
    for (auto next = kept_.begin(); next != kept_.end();) {
      const auto each = next++;
      if (!each->key.starts_with(prefix)) continue;
      each->idle_rounds = each->thing.use_count() > 1 ? 0 : each->idle_rounds + 1;
      if (each->idle_rounds > rounds) idle.splice(idle.end(), drop(each));
    }
  }

 private:
  struct Kept {
    std::string key;
    Shared thing;
    int64_t bytes = 0;
    int idle_rounds = 0;
  };

  using Place = typename std::list<Kept>::iterator;

  void keep(Kept thing) {
    if (take_known(thing.key)) drop(kept_.begin());
    bytes_ += thing.bytes;
    kept_.push_front(std::move(thing));
    places_[kept_.front().key] = kept_.begin();
  }

  std::list<Kept> drop(Place place) {
    bytes_ -= place->bytes;
    places_.erase(place->key);
    std::list<Kept> dropped;
    dropped.splice(dropped.end(), kept_, place);
    return dropped;
  }

  void evict(size_t least_kept) {
    while (kept_.size() > least_kept && (kept_.size() > most_ || bytes_ > budget_bytes_))
      drop(std::prev(kept_.end()));
  }

  // Null if it is not kept. Asking counts as using it.
  Shared take_known(const std::string& key) {
    const auto place = places_.find(key);
    if (place == places_.end()) return nullptr;
    const Place known = place->second;
    kept_.splice(kept_.begin(), kept_, known);
    known->idle_rounds = 0;
    return known->thing;
  }

  size_t most_;
  int64_t budget_bytes_;
  std::mutex mutex_;
  std::list<Kept> kept_;  // The latest first.
  std::unordered_map<std::string_view, Place> places_;
  int64_t bytes_ = 0;
};

}  // namespace patchcensus
