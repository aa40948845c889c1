// Tells which control nodes have stopped driving their jobs.
//
// Silence is counted on our own monotonic clock, and only between polls that succeeded. A pause
// of this process, or an election that held up everybody's heartbeats, counts for little. A wrong
// verdict costs a job's work done twice and nothing else, because finishing is fenced.
#pragma once

#include <map>
#include <string>

#include "base/loop.h"
#include "ledger/live_records.h"

namespace patchcensus {

class Silence {
 public:
  explicit Silence(Duration poll_every) : longest_step_(poll_every * 3 / 2) {}

  // Call after each poll that succeeded.
  void observe(const LiveRecords& live, Instant now);
  void forget() { drivers_.clear(); }

  [[nodiscard]] Duration of(const std::string& driver) const;

 private:
  struct Watched {
    Revision last_write = absent;  // Its heartbeat, or a job that it accepted or claimed.
    Duration silent_for{};
  };

  Duration longest_step_;
  Instant last_observed_;
  std::map<std::string, Watched> drivers_;
};

}  // namespace patchcensus
