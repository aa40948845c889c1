#include "sim/run.h"

#include <thread>

#include "base/check.h"
#include "control/garbage/hold.h"
#include "sim/clients.h"
#include "sim/storm.h"

namespace patchcensus::sim {
namespace {

// On the simulated clock. A job that kills its workers silently is given up only after many deaths.
constexpr Duration time_to_recover = 60s;
constexpr Duration time_to_outlast_poison = 1h;

thread_local uint64_t seed_of_thread = 0;

class Run {
 public:
  Run(uint64_t seed, const Twist& twist)
      : world_(seed), scenario_(draw_scenario(seed, twist, world_.dice)) {
    fleet_.ledger.on_commit = std::bind_front(&Judge::on_commit, &judge_);
    fleet_.objects.on_remove = std::bind_front(&Judge::on_remove, &judge_);
    fleet_.before_worker_puts = std::bind_front(&Judge::before_worker_puts, &judge_);
    fleet_.before_driver_puts = std::bind_front(&Judge::before_driver_puts, &judge_);
    fleet_.on_put_refused = std::bind_front(&Judge::on_put_refused, &judge_);
  }
  ~Run() { world_.forget_events(); }

  Verdict play() {
    world_.note(fmt::format("runs with {:4} workers", scenario_.workers),
                fmt::format("and {} control nodes", scenario_.control_nodes));
    clients_.import_map();
    if (scenario_.storm_from_the_start && scenario_.twist.rest == 0s) {
      begin_storm(fleet_, judge_);
      world_.run_for(scenario_.storm / 4);
    } else {
      await_jobs();
      if (scenario_.twist.rest > 0s) rest();
      begin_storm(fleet_, judge_);
    }
    clients_.plan_errands();
    world_.run_for(scenario_.storm);
    fleet_.replace_control_nodes();
    await_jobs();
    await_rest();
    if (world_.dice.chance(0.2)) {
      lose_the_store_to_a_successor();
    } else if (world_.dice.chance(0.2)) {
      take_over_from_another_history();
    }
    world_.note("runs", fmt::format("with {} workers left, and tasks of up to {} ms",
                                    workers_left(), scenario_.work_time / 1ms));
    world_.counts["events"] = world_.events();
    world_.counts["simulated seconds"] = world_.now().time_since_epoch() / 1s;
    return {world_.broken_promise(), world_.fingerprint(), world_.counts};
  }

 private:
  [[nodiscard]] Duration patience() const {
    return scenario_.has_poison ? time_to_outlast_poison : time_to_recover;
  }

  // Where a few workers are left with a plan for a thousand, the work itself takes longer. No
  // smaller run reaches that bound.
  [[nodiscard]] Duration patience_for_jobs() const {
    if (scenario_.has_poison) return patience();
    const int64_t leaves = int64_t{8} * std::max(scenario_.plan.pools, 1U) * scenario_.errands;
    return std::max(time_to_recover, scenario_.work_time * leaves / workers_left());
  }

  [[nodiscard]] int64_t workers_left() const {
    return std::ranges::count(fleet_.workers, false, &Node::gone_for_good);
  }

  bool await(const std::function<bool()>& condition) { return await(condition, patience()); }

  bool await(const std::function<bool()>& condition, Duration limit) {
    const Instant deadline = world_.now() + limit;
    while (world_.broken_promise().empty() && world_.now() < deadline) {
      if (condition()) return true;
      world_.run_for(50ms);
    }
    return false;
  }

  void await_jobs() {
    const auto have_ended = [&] { return !judge_.has_pending_jobs() && clients_.are_done(); };
    if (await(have_ended, patience_for_jobs())) return;
    world_.require(false, "every job ends", "{} still waits",
                   judge_.has_pending_jobs() ? "job " + judge_.any_pending_job() : "a client");
  }

  // No fault explains a wait after it, so a job must end in a small part of the usual patience.
  void rest() {
    world_.run_for(scenario_.twist.rest);
    clients_.submit_plain_census();
    const auto has_ended = [&] { return !judge_.has_pending_jobs() && clients_.are_done(); };
    world_.require(await(has_ended, time_to_recover / 6), "a rest costs nothing",
                   "the first job after it still waits");
  }

  void await_rest() {
    const auto has_answered = [](const ControlNode* node) {
      return !node->process.is_alive() || node->unanswered_calls == 0;
    };
    world_.require(await([&] { return std::ranges::all_of(fleet_.controls, has_answered); }),
                   "every call is answered", "a live control node owes a reply");
    world_.require(await([&] { return !judge_.lacks_an_index(); }, patience_for_jobs()),
                   "every map is indexed", "the map has no tables");
    await_jobs();
    world_.require(await([&] { return world_.now() - fleet_.lanes.last_work > 250ms; }), "no storm",
                   "workers are busy, with no job left");
    await_tidiness();
  }

  void await_tidiness() {
    fleet_.replace_control_nodes();
    const bool is_tidy = await([&] { return !judge_.any_garbage(); });
    world_.require(is_tidy, "garbage is collected", "{} is still there",
                   judge_.any_garbage().value_or(""));
  }

  void lose_the_store_to_a_successor() {
    const Duration round = scenario_.control.clock_step();
    world_.run_for(world_.dice.up_to(round));
    judge_.let_a_successor_take_over();
    for (ControlNode* node : fleet_.controls) {
      node->process.after({}, [this, node] {
        node->prover.prove([this](const Result<std::string>& proven) {
          world_.require(!proven, "one ledger owns the store", "a former ledger got its proof");
        });
      });
    }
    world_.run_for(3 * round);
  }

  // Our ledger stands for a backup, after which another history went on in the store. The control
  // nodes are stopped for the take-over, as an operator must do.
  void take_over_from_another_history() {
    clients_.delete_the_map();
    await_jobs();
    for (ControlNode* node : fleet_.controls) node->process.kill();
    fleet_.damage_at_next_start.clear();
    judge_.let_another_history_go_on();
    CHECK(hold_present_folders(fleet_.objects, "take-over"), "a store in memory failed");
    await_tidiness();
  }

  World world_;
  const Scenario scenario_;
  Fleet fleet_{world_, scenario_};
  Judge judge_{world_, scenario_, fleet_.objects};
  Clients clients_{fleet_, judge_};
};

}  // namespace

// On a thread of its own, so that no run finds what an earlier one left in a thread's caches.
Verdict run_seed(uint64_t seed, const Twist& twist) {
  Verdict verdict;
  std::thread([&] {
    seed_of_thread = seed;
    verdict = Run(seed, twist).play();
  }).join();
  return verdict;
}

uint64_t running_seed() {
  return seed_of_thread;
}

}  // namespace patchcensus::sim
