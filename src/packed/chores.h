// Work that tasks leave for later, because it would make the next task cheaper. A worker's loader
// does it (cluster/shard_loader.h). Nothing may depend on it. For many threads at once.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <string>

namespace patchcensus {

class Chores {
 public:
  struct Chore {
    std::string name;
    std::function<void()> work;
  };

  // It is dropped if too many wait, or if one of that name waits or is being done.
  void add(Chore chore) {
    const std::lock_guard lock(mutex_);
    if (waiting_.size() < most_waiting && names_.insert(chore.name).second) {
      waiting_.push_back(std::move(chore));
    }
  }

  // The oldest. Whoever takes it must call on_done.
  [[nodiscard]] std::optional<Chore> take() {
    const std::lock_guard lock(mutex_);
    if (waiting_.empty()) return std::nullopt;
    Chore oldest = std::move(waiting_.front());
    waiting_.pop_front();
    return oldest;
  }

  void on_done(const std::string& name) {
    const std::lock_guard lock(mutex_);
    names_.erase(name);
  }

 private:
  static constexpr size_t most_waiting = 1024;

  std::mutex mutex_;
  std::deque<Chore> waiting_;
  std::set<std::string> names_;
};

}  // namespace patchcensus
