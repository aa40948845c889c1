// The clock and the threads, as the cluster's logic sees them. The logic itself runs on one thread
// and never blocks, so a simulator can stand in for this and replay any order of events.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>

namespace patchcensus {

using Duration = std::chrono::microseconds;
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

class Loop {
 public:
  virtual ~Loop() = default;

  // Never jumps, whatever is done to the wall clock.
  [[nodiscard]] virtual Instant now() const = 0;

  // Calls `then` on the logic's thread. This one method may be called from any thread.
  virtual void after(Duration delay, std::function<void()> then) = 0;

  // Runs `work`, which may block or compute, on another thread, and then `then` on the logic's.
  // The simulator can crash a node between two offloads, so make each durable step its own.
  virtual void offload(std::function<void()> work, std::function<void()> then) = 0;

  // The same for work that a user has caused. It is charged to them, and one user's work does not
  // keep another's from a thread. An empty name stands for the process itself.
  virtual void offload_as(const std::string& /*user*/, std::function<void()> work,
                          std::function<void()> then) {
    offload(std::move(work), std::move(then));
  }

  // With 1, a thread that works for this user hangs, and must no longer count against any limit on
  // threads. With -1, it has come back. See hang_watch.h.
  virtual void count_lost_thread(const std::string& /*user*/, int /*change*/) {}
};

// Like Loop::offload_as, handing what `work` returns to `then`.
template <class Work, class Then>
void offload_for(Loop& loop, const std::string& user, Work work, Then then) {
  auto value = std::make_shared<std::optional<decltype(work())>>();
  loop.offload_as(
      user, [value, work = std::move(work)]() mutable { value->emplace(work()); },
      [value, then = std::move(then)]() mutable { then(std::move(**value)); });
}

template <class Work, class Then>
void offload_for(Loop& loop, Work work, Then then) {
  offload_for(loop, "", std::move(work), std::move(then));
}

}  // namespace patchcensus
