// The Runner of a control node. It leads the root of each job on one lane, and starts the job
// afresh on another if that lane fails: a job takes less time than finding out what was lost.
#pragma once

#include "cluster/lead.h"
#include "cluster/pools.h"
#include "cluster/runner.h"
#include "cluster/write_check.h"

namespace patchcensus {

struct DriverSettings {
  Lane own_lane = 0;  // Preferred, so that the control nodes spread their jobs over the lanes.
  PlanSettings plan;  // With no pools, their number follows the number of workers.
  std::map<std::string, Lane> lane_of_node;
};

class Driver final : public Runner, public EngineListener {
 public:
  Driver(Runtime& runtime, DriverSettings settings);

  void start(const Order& order, std::function<void(Result<Outcome>)> done) override;
  void stop(const std::string& job_id) override { jobs_.erase(job_id); }
  [[nodiscard]] double progress(const std::string& job_id) const override;
  [[nodiscard]] uint64_t work_done(const std::string& job_id) const override;
  [[nodiscard]] std::vector<PartRecord> parts(const std::string& job_id) const override;
  [[nodiscard]] std::string waiting_for(const std::string& job_id) const override;
  [[nodiscard]] bool has_lost_lane_of(const std::string& node) const override;
  [[nodiscard]] std::vector<std::string> control_nodes() const override;
  [[nodiscard]] Duration stuck_for(const std::string& job_id) const override;
  [[nodiscard]] Duration silent_for(const std::string& job_id) const override;
  [[nodiscard]] Duration longest_leaf_of(const std::string& job_id) const override;
  void share_ban(const std::string& query, const Error& error) override;
  void expect_jobs_on(const LiveMaps& maps) override;
  [[nodiscard]] Warmth warmth_of(const std::string& map_folder) const override {
    return pools_.warmth_of(map_folder);
  }
  void expect_regions(const std::string& key,
                      const std::shared_ptr<const RegionSet>& set) override {
    runtime_.workloads.keep_regions(key, set);
  }
  [[nodiscard]] uint32_t cores() const override { return best_lane() ? pools_.cores() : 0; }
  [[nodiscard]] size_t worker_count() const override { return best_lane() ? pools_.size() : 0; }
  [[nodiscard]] bool is_calling_the_roll() const override {
    return !best_lane() && runtime_.loop.now() < roll_call_ends_;
  }
  [[nodiscard]] bool is_cut_off_from_workers() const override {
    return !best_lane() && 2 * workers_.size() < most_lanes_;
  }
  [[nodiscard]] std::vector<std::string> live_workers() const override;

  void on_lane_up(Lane lane) override;
  void on_lane_down(Lane lane) override;
  void on_message(Lane lane, std::string bytes) override;

 private:
  struct Drive {
    Order order;
    std::function<void(Result<Outcome>)> done;
    bool found_driver_busy = false;
    Instant started;
    uint32_t wanted_leaves = 0;  // Of its first pass, since the later ones must walk the same tree.
    bool cuts_by_cost = false;   // Likewise.
    Lane lane = 0;
    std::shared_ptr<Lead> root;
    uint64_t attempts = 0;
    FailureCount failed_merges;
    bool concluding = false;
    std::shared_ptr<HangWatch::Step> conclusion;  // While it is being computed.
    uint32_t hangs = 0;
    std::optional<Instant> awaits_memory_since;  // It has no root meanwhile.
    uint32_t times_refused_memory = 0;
    bool goes_first = false;  // In memory.
    std::string waiting_for;
    std::optional<Instant> stuck_since;  // While concluding.
    Outcome outcome;                     // Of the passes so far.
    Effort effort;
    double progress_of_earlier_passes = 0;
    mutable double progress_shown = 0;  // It stands still while lost work is done again.
    uint64_t cells_of_earlier_passes = 0;
    std::vector<PartRecord> timeline;  // Of the last pass that computed something.
    bool is_later_pass = false;
  };

  [[nodiscard]] PlanSettings plan_for(Drive& drive) const;
  void tick();
  void forget_silent_workers();
  void give_up_hung_roots();
  void tell_roots_of_pools();
  void resume_jobs_that_await_memory();
  [[nodiscard]] std::shared_ptr<const LivePools> live_pools(Lane lane);
  void place_jobs();
  void refuse_queries_that_found_no_worker();
  void place(const std::shared_ptr<Drive>& drive, Lane lane);
  void end_query(Drive& drive, const Product& product);
  [[nodiscard]] bool must_move(const Drive& drive, Lane best) const;
  [[nodiscard]] bool is_busy() const;
  [[nodiscard]] bool has_heard_everyone() const;
  void on_presence(Lane lane, const Presence& worker);
  void on_lane_lost(const LaneLost& lost);
  void assign_pools_soon();
  void assign_pools();
  void if_there_is_time_for_seating(const std::function<void()>& work);
  void send_assignment(Lane lane, const std::string& address, const PoolShare& from,
                       const PoolShare& to);
  [[nodiscard]] std::optional<Lane> best_lane() const;
  [[nodiscard]] size_t workers_on(Lane lane) const;
  void on_root_failure(Drive& drive, const Error& error);
  void conclude(const std::shared_ptr<Drive>& drive, const std::shared_ptr<const Product>& product);
  void on_conclusion(const std::shared_ptr<Drive>& drive,
                     const std::shared_ptr<const Product>& product, Result<Outcome> outcome);
  void end_pass(Drive& drive, Outcome outcome, const Effort& effort);
  void finish(const Drive& drive, Result<Outcome> outcome);

  Runtime& runtime_;
  DriverSettings settings_;
  Leads leads_;
  ProbeFinder probes_{runtime_};
  std::map<std::string, std::shared_ptr<Drive>> jobs_;

  // A job that went first in memory keeps that place until its outcome has been stored.
  std::weak_ptr<const MemoryMeter> outcome_of_first_;

  // For each lane that is up, when each worker was last heard on it.
  std::map<Lane, std::map<std::string, Instant>> workers_;
  size_t most_lanes_ = 0;  // That were ever up together.
  Instant roll_call_ends_ = runtime_.loop.now() + timing::first_lane_within;
  Instant listening_since_;
  bool has_met_assigned_workers_ = false;  // So the cluster ran before this node heard it.

  Pools pools_;
  std::map<Lane, std::shared_ptr<const LivePools>> live_pools_;  // Until a change or the next tick.
  bool is_assignment_due_ = false;
  Instant seating_paid_until_ = runtime_.loop.now();
  LiveMaps maps_;
  uint64_t maps_checksum_ = checksum_of(maps_);
};

}  // namespace patchcensus
