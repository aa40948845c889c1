// How long a lane has lately taken to echo a ping: the measure of how overloaded its server, the
// network or our own machine is. Whoever waits for others stretches their patience by it.
#pragma once

#include <atomic>
#include <optional>

#include "base/loop.h"

namespace patchcensus {

// One thread tells it of pings and echoes, and any may read it.
class LagMeter {
 public:
  // `due` is when the ping should have left, so that our own thread's wait for a core counts too.
  void on_ping(Instant due, Instant now);
  void on_echo(Instant now);

  // The pings of a connection that has ended will never be answered. The lag itself stays.
  void forget_pings();

  [[nodiscard]] Duration lag() const { return lag_; }

 private:
  std::optional<Instant> timed_ping_;  // One at a time, so that a single pause counts only once.
  uint64_t unanswered_ = 0;
  uint64_t echoes_until_timed_ = 0;
  Instant measured_;
  std::atomic<Duration> lag_{};
};

}  // namespace patchcensus
