// What has gone wrong for each pending job, over all its attempts on all nodes. This is the control
// nodes' part of cluster/failure_policy.h.
//
// A job's *stall* is the time that it has spent waiting for something to be mended, since it last
// got further than ever before. Doing lost work again neither adds to the stall nor ends it. The
// job fails when its stall reaches the limit. But on a node that has lost a store which others
// still have, a job only waits for its turn on one of those, and that is no stall.
//
// A heartbeat names the jobs that its node runs. So a node that starts after it was killed can read
// what its last life was running. A job that was present at two such deaths is a *suspect*, and
// runs alone on its node, so that it can take no other job down with it. It fails if that node then
// dies while over its memory budget. Any other death may be chance, and only makes the job pause
// before its next try. Those pauses are part of its stall.
//
// The records live in the heartbeats, where changing them disturbs no running job. Each node keeps
// the most advanced record that it has seen, so they outlast takeovers and restarts.
#pragma once

#include <vector>

#include "control/settings.h"
#include "ledger/live_records.h"

namespace patchcensus {

class Setbacks {
 public:
  Setbacks(const ControlSettings& settings, bool was_stopped_cleanly)
      : node_name_(settings.node_name),
        stall_limit_(settings.stall_limit),
        has_death_to_count_(!was_stopped_cleanly) {}

  // Call after each poll that succeeded, and so before this node's first heartbeat.
  void observe(const LiveRecords& live, Instant now, Duration store_silence = {});

  // Call after `observe`, for each job that is this node's to advance. `waiting_for` is empty
  // unless something is wrong.
  void note(const std::string& job_id, uint64_t work_done, const std::string& waiting_for);

  // For this node's heartbeat.
  [[nodiscard]] std::map<std::string, Setback> records() const;

  [[nodiscard]] bool is_suspect(const std::string& job_id) const;
  [[nodiscard]] std::vector<std::string> suspects() const;

  // Why a suspect must not be tried again yet; empty if it may.
  [[nodiscard]] std::string reason_to_pause(const std::string& job_id, Instant now) const;

  // The jobs that must fail, and why.
  [[nodiscard]] std::map<std::string, Error> verdicts() const;
  [[nodiscard]] bool has_passed_deadline(const std::string& job_id) const;  // One of those.

 private:
  struct Known {
    Setback record;
    Instant last_death;       // When this node learned of it.
    std::string waiting_for;  // As this node last noted it.
  };

  void note_who_has_the_store(const LiveRecords& live, Duration store_silence);
  void merge(const std::string& job_id, const Setback& other);
  void count_own_death(const HeartbeatRecord& last_heartbeat);

  std::string node_name_;
  Duration stall_limit_;
  bool has_death_to_count_;
  Instant observed_;
  Duration since_last_poll_{};
  Revision last_heartbeat_with_store_ = absent;  // Of any other node.
  Instant others_have_store_until_;              // As far as this node can tell, while it has none.
  std::map<std::string, Known> jobs_;
};

}  // namespace patchcensus
