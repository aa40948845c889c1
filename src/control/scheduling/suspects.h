// Finds a job that kills its control nodes without a word, as by using up their memory.
//
// A node's heartbeat names the jobs that it runs. So a node that starts can read what its last life
// was running when it died, and counts that death against each of those jobs. Freezes and
// partitions count for nothing. The counts live in the heartbeats, where changing them disturbs no
// running job.
//
// A job that has seen two deaths is a suspect, and runs alone on its node, so that it can take no
// other job down with it. It fails if that node then dies with its memory nearly used up. A death
// without that evidence may be chance, so the job fails only after more of those than chance
// explains, and waits longer before each try.
#pragma once

#include <optional>
#include <vector>

#include "base/loop.h"
#include "ledger/live_records.h"

namespace patchcensus {

// A quarter of a control node's recommended memory. Driving an ordinary job takes far less.
inline constexpr uint64_t much_control_memory_bytes = uint64_t{2} << 30;

class Suspects {
 public:
  explicit Suspects(std::string node_name) : node_name_(std::move(node_name)) {}

  // Call after each poll that succeeded, and so before this node's first heartbeat.
  void observe(const LiveRecords& live, Instant now);

  // For this node's heartbeat.
  [[nodiscard]] std::map<std::string, Deaths> own_deaths() const { return own_deaths_; }

  [[nodiscard]] bool contains(const std::string& job_id) const {
    return suspects_.contains(job_id);
  }
  [[nodiscard]] std::vector<std::string> all() const;
  [[nodiscard]] bool may_retry(const std::string& job_id, Instant now) const;

  // The jobs that must fail, and why.
  [[nodiscard]] std::map<std::string, Error> convicted() const;

 private:
  struct Suspect {
    Deaths deaths;    // Of all nodes together.
    Instant learned;  // Of the last one.
  };

  void count_own_death(const HeartbeatRecord& last_heartbeat);

  std::string node_name_;
  bool has_observed_ = false;
  std::map<std::string, Deaths> own_deaths_;
  std::map<std::string, Suspect> suspects_;
};

}  // namespace patchcensus
