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
  void forget() {
    drivers_.clear();
    jobs_.clear();
  }

  // For how long this job's driver has not shown that it drives the job.
  [[nodiscard]] Duration of(const JobRecord& job) const;

  // A burst of new jobs can delay a node's heartbeats, so those jobs show that it is alive. But a
  // node that can end no job still accepts them, so they stand in for a heartbeat only this long.
  static constexpr Duration longest_without_heartbeat = std::chrono::seconds(3);

 private:
  struct Watched {
    Revision last_write = absent;
    Duration silent_for{};
  };
  using WatchList = std::map<std::string, Watched>;

  Duration longest_step_;
  Instant last_observed_;
  WatchList drivers_;  // By their heartbeats, and any job that they accepted or claimed.
  WatchList jobs_;     // By their drivers' heartbeats, and their own records.
};

}  // namespace patchcensus
