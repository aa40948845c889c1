// Work that tasks leave for later, because it would make the next task cheaper. A worker's loader
// does it (cluster/shard_loader.h). Nothing may depend on it. For many threads at once.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <string>

namespace patchcensus {

class Chores {
 public:
  enum Kind : uint8_t { build, fetch };  // A fetch mostly waits.

  struct Chore {
    std::string name;
    std::function<void()> work;
  };

  // It is dropped if too many wait, or if one of that name waits or is being done.
  void add(Chore chore, Kind kind = build) {
    const std::lock_guard lock(mutex_);
    if (waiting_[kind].size() < most_waiting && names_.insert(chore.name).second) {
      waiting_[kind].push_back(std::move(chore));
    }
  }

  // The oldest. Whoever takes it must call on_done.
  [[nodiscard]] std::optional<Chore> take(Kind kind = build) {
    const std::lock_guard lock(mutex_);
    if (waiting_[kind].empty()) return std::nullopt;
    Chore oldest = std::move(waiting_[kind].front());
    waiting_[kind].pop_front();
    return oldest;
  }

  void on_done(const std::string& name) {
    const std::lock_guard lock(mutex_);
    names_.erase(name);
  }

 private:
  static constexpr size_t most_waiting = 1024;

  std::mutex mutex_;
  std::array<std::deque<Chore>, 2> waiting_;
  std::set<std::string> names_;
};

}  // namespace patchcensus
