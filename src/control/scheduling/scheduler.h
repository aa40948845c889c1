// Runs this node's share of the pending jobs.
//
// It acts on what the ledger says now, never on how that came about: a job whose record names this
// node, or a node that has fallen silent, is a candidate for a free slot. So a restart, a commit
// whose answer was lost and a takeover need no paths of their own. An orphan is claimed only when
// it can start, which spreads a dead node's queue over the living.
//
// A job may be taken over any number of times, as a silent node is no evidence against it. Only a
// node that crashes in the job's own work holds that against it, with its last write or else with
// the first of its next life. setbacks.h is about nodes that are killed, and jobs that get no
// further.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "control/scheduling/attempt.h"
#include "control/scheduling/fair_share.h"
#include "control/scheduling/setbacks.h"
#include "control/scheduling/silence.h"

namespace patchcensus {

struct JobStatus {
  JobRecord job;
  uint64_t queue_position = 0;  // From 1, if it is pending and has not started.
  Activity activity;            // If it is pending.
};

class Scheduler {
 public:
  explicit Scheduler(Context& context);

  [[nodiscard]] std::optional<Put> heartbeat();
  void on_poll();
  void on_commit(const Transaction& transaction);

  // Call it after each poll, even if the node runs no jobs, and when the ledger is lost.
  void tell_runner_of_maps();

  [[nodiscard]] JobStatus status_of(const Stored<JobRecord>& job) const;

  // Empty unless it is running, and on another node also unless that node's heartbeat has them.
  [[nodiscard]] std::vector<PartRecord> parts_of(const JobRecord& job) const;

  // On whichever node.
  [[nodiscard]] bool is_running(const JobRecord& job) const;

 private:
  void notice_crash();
  void count_crash();
  void drop_moot_attempts();
  void reconcile();
  void start_announced_jobs();
  void note_setbacks();
  void fail_convicted_jobs();
  [[nodiscard]] bool isolate_a_suspect();
  void take(const Stored<JobRecord>& job);
  void fill_slots(JobKind kind, uint32_t slots);
  void fill_queues();
  void enqueue(const Stored<JobRecord>& job);
  [[nodiscard]] const Stored<JobRecord>* runnable(const std::string& id) const;
  [[nodiscard]] bool is_on_offer(const Stored<JobRecord>& job) const;
  [[nodiscard]] std::vector<Contender> candidates(JobKind kind);
  void start(const Stored<JobRecord>& job);
  void claim(const Stored<JobRecord>& job);
  [[nodiscard]] bool is_mine(const JobRecord& job) const;
  [[nodiscard]] Duration patience_with(const JobRecord& job) const;
  [[nodiscard]] bool is_orphan(const JobRecord& job) const;
  [[nodiscard]] bool is_stuck_on_its_driver(const JobRecord& job) const;
  [[nodiscard]] bool is_set_aside(const JobRecord& job) const;
  [[nodiscard]] bool is_kept_from_store(const JobRecord& job) const;
  [[nodiscard]] bool is_kept_from_source(const JobRecord& job) const;
  [[nodiscard]] bool is_in_offered_queue(const Stored<JobRecord>& job) const;
  [[nodiscard]] bool has_queue() const;
  [[nodiscard]] bool lacks_store() const;
  [[nodiscard]] bool is_another_node_isolating() const;
  [[nodiscard]] bool suspect_has_taken_much_memory();
  [[nodiscard]] bool has_outdated_heartbeat() const;
  [[nodiscard]] bool has_workers() const { return workers_ >= context_.settings.min_workers; }
  [[nodiscard]] bool is_fit() const;
  [[nodiscard]] bool has_stuck_job() const;
  [[nodiscard]] const Activity* reported_activity(const JobRecord& job) const;
  [[nodiscard]] std::vector<PartRecord> parts_here(const std::string& job_id) const;
  [[nodiscard]] uint64_t queue_position(const Stored<JobRecord>& job) const;

  Context& context_;
  Gate store_gate_;
  Gate small_jobs_store_gate_;  // So that their results do not queue behind those of a burst.
  Silence silence_;
  std::map<JobKind, FairShare> shares_;
  std::map<std::string, std::shared_ptr<Attempt>> attempts_;
  std::set<std::string> claiming_;

  // Our jobs, and those that were on offer at the last poll: by kind, by user, and the oldest
  // first. So a commit need not go over all pending jobs. One that no longer waits is dropped at
  // the front.
  using Queue = std::set<std::pair<Revision, std::string>>;
  std::map<JobKind, std::map<std::string, Queue>> queues_;

  mutable std::map<std::pair<std::string, JobKind>, QueueOrder> queue_orders_;  // By driver.
  mutable Instant queue_orders_expire_;
  bool has_polled_ = false;
  std::weak_ptr<const LiveRecords> names_;
  LiveMaps named_maps_;              // Of those.
  Revision maps_told_at_ = absent;   // To the runner.
  std::set<std::string> inherited_;  // From this node's last life, and not yet begun again.
  std::deque<std::weak_ptr<Attempt>> unannounced_;  // They start after a heartbeat has named them.
  size_t announced_ = 0;                            // How many of those the poll under way names.
  Setbacks setbacks_;
  std::optional<Crash> uncounted_crash_;  // No job starts meanwhile.
  bool counting_crash_ = false;
  std::string isolating_;  // The suspect that runs alone here, or will once the others have ended.
  std::string alone_with_little_memory_;  // The last suspect that was.
  std::set<std::string> failing_;
  size_t workers_ = 0;
  bool crashing_ = false;
  Instant next_heartbeat_;
  Instant defer_until_;  // To other nodes, when a job is orphaned.
  Instant offer_queue_until_;
};

}  // namespace patchcensus
