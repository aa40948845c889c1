// When a user's work must rest, so that other users get the cores.
//
// A low priority counts only within one node: the kernel shares the cores equally between sessions,
// services or containers. So where a node has neighbours, a busy user's threads must sleep to make
// room (journal/bugs/security/h8-hostile-waits.md).
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "base/loop.h"

namespace patchcensus {

// One user's, in one process. Any thread may use it.
class RestingRule {
 public:
  // Call it with the number of threads that the user has had at work, before that changes. A user
  // with several threads for each core becomes busy, and the sooner the more there are.
  bool is_busy(double threads_per_core, Instant now);

  void count_as_busy(Instant now);  // For a second.

  // A signal handler may call this one too.
  void charge(Duration processor_time_per_core, Instant now);

  // Even work that rests gets 1/32 of the node's cores.
  [[nodiscard]] bool has_had_its_least(Instant now) const;

 private:
  std::mutex mutex_;
  double seconds_at_work_ = 0;
  std::optional<Instant> counted_until_;
  Instant busy_until_ = Instant::min();
  std::atomic<Instant> earned_at_{Instant::min()};
};

}  // namespace patchcensus
