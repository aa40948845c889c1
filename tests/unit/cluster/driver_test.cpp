// Runs scripts/driver.txt against a real Driver, which prefers lane 0 and keeps two pools.
//
//     lane-up LANE, lane-down LANE
//     workers LANE COUNT    From now on, the first COUNT workers announce themselves on that lane.
//     assigned COUNT        Another control node has given so many their pools and partners.
//     lane-lost LANE COUNT  So many say that they have lost that lane.
//     readiness
//     submit JOB [urgent] [user=N] [query]
//     answer JOB [garbled]  Answers every task of the job's latest attempt.
//     answer JOB first      Answers only its first task.
//     progress JOB          Records how much of it is done.
//     maps MAP...           The maps that workers should have ready.
//     status JOB            Records how many workers are alive, and what the job waits for.
//     own-lane-is-slow
//     assigning-takes TIME  Each assignment from now on moves the driver's clock on by so much.
#include "cluster/driver.h"

#include "script.h"

namespace patchcensus {
namespace {

class DriverStage final : public Stage {
 public:
  DriverStage() {
    commands["lane-up"] = [this](const Arguments& in) { driver_.on_lane_up(in.number(0)); };
    commands["lane-down"] = [this](const Arguments& in) {
      counts_[in.number(0)] = 0;
      driver_.on_lane_down(in.number(0));
    };
    commands["workers"] = [this](const Arguments& in) { set_workers(in.number(0), in.number(1)); };
    commands["assigned"] = [this](const Arguments& in) {
      for (uint32_t number = 0; number < in.number(0); ++number) {
        const std::string name = fmt::format("worker-{}", number);
        workers_[name] = {name, false, name, number, {2, {number % 2}}, /*news_checksum=*/1};
      }
    };
    commands["lane-lost"] = [this](const Arguments& in) {
      for (uint32_t number = 0; number < in.number(1); ++number)
        driver_.on_message(1, encode(LaneLost{fmt::format("worker-{}", number), in.number(0)}));
    };
    commands["readiness"] = [this](const Arguments&) {
      record(driver_.is_calling_the_roll()       ? "readiness: calling the roll"
             : driver_.is_cut_off_from_workers() ? "readiness: cut off"
                                                 : "readiness: ready");
    };
    commands["submit"] = [this](const Arguments& in) {
      Order order = order_for(in[0], in);
      if (in.has("query")) order.form = OrderForm::query_in_parts;
      driver_.start(order, [this, id = in[0]](const Result<Outcome>& outcome) {
        record(fmt::format("end of job {}: {}", id, outcome ? "done" : "failed"));
      });
    };
    commands["answer"] = [this](const Arguments& in) { answer(in); };
    commands["progress"] = [this](const Arguments& in) {
      record(fmt::format("progress {:.2f}", driver_.progress(in[0])));
    };
    commands["maps"] = [this](const Arguments& in) {
      LiveMaps maps{.is_known = true};
      for (const std::string& folder : in.words) maps.newest.push_back({folder, {0, 0, 1, 1}});
      driver_.expect_jobs_on(maps);
    };
    commands["status"] = [this](const Arguments& in) {
      record(fmt::format("status {} alive, waiting for \"{}\"", driver_.live_workers().size(),
                         driver_.waiting_for(in[0])));
    };
    commands["own-lane-is-slow"] = [this](const Arguments&) { own_lag_ = std::chrono::seconds(1); };
    commands["assigning-takes"] = [this](const Arguments& in) { assigning_time_ = in.duration(0); };
  }

  [[nodiscard]] Instant now() const override { return Stage::now() + time_spent_; }
  [[nodiscard]] Duration lag(Lane lane) const override { return lane == 0 ? own_lag_ : Duration{}; }

 private:
  struct Attempt {
    uint64_t lead = 0;
    Lane lane = 0;
    std::map<uint32_t, Task> tasks;
  };

  void set_workers(Lane lane, uint32_t count) {
    counts_[lane] = count;
    const uint64_t turn = ++turns_[lane];
    repeat(timing::presence_every, [=, this] {
      if (turns_[lane] != turn) return false;
      for (uint32_t number = 0; number < counts_[lane]; ++number) {
        const std::string name = fmt::format("worker-{}", number);
        Presence& worker =
            workers_.try_emplace(name, Presence{name, false, name, number}).first->second;
        driver_.on_message(lane, encode(worker));
      }
      return true;
    });
  }

  // Each answer makes room for a further task.
  void answer(const Arguments& in) {
    Attempt& attempt = attempts_.at(in[0]);
    for (const uint64_t lead = attempt.lead; attempt.lead == lead && !attempt.tasks.empty();) {
      const Task task = attempt.tasks.extract(attempt.tasks.begin()).mapped();
      const std::string bytes = in.has("garbled") ? "garbled" : answer_to(task);
      driver_.on_message(attempt.lane, encode(PartAnswer{"worker-0", task.ticket, {}, bytes}));
      if (in.has("first")) return;
      commands["wait"]({{"0ms"}});
    }
  }

  void on_sent(std::string_view address, const Message& message) override {
    if (std::holds_alternative<RollCall>(message)) record("roll call");
    if (const auto* task = std::get_if<Task>(&message)) on_task(std::string(address), *task);
    if (!std::holds_alternative<Assignment>(message)) return;
    const auto& assignment = std::get<Assignment>(message);
    time_spent_ += assigning_time_;
    Presence& worker = workers_.at(std::string(address));
    worker.share = assignment.share;
    worker.news_checksum = checksum_of(assignment.maps) + checksum_of(assignment.partners);
    record(fmt::format("assign {} to pool {}, with {} maps", address, assignment.share.seats[0],
                       assignment.maps.newest.size()));
  }

  // A worker that is alive holds its task until the script answers for it.
  void on_task(const std::string& worker, const Task& task) {
    const Lane lane = lane_of_message;
    Attempt& attempt = attempts_[task.order.job_id];
    if (attempt.lead != task.ticket.lead) {
      attempt = {task.ticket.lead, lane};
      record(fmt::format("start job {} on lane {}, for {} leaves, avoiding {} pools{}",
                         task.order.job_id, lane, task.plan.wanted_leaves,
                         task.plan.empty_pools.size(), task.plan.is_busy ? ", busy" : ""));
    }
    attempt.tasks[task.ticket.part] = task;
    record("send a task to " + worker);
    after({}, [=, this] {
      repeat(timing::calm_heartbeat_every, [=, this] {
        if (workers_.at(worker).number >= counts_[lane]) return false;
        driver_.on_message(
            lane,
            encode(Heartbeat{
                .worker = worker, .ticket = task.ticket, .next_in_ms = 500, .shows_life = true}));
        return true;
      });
    });
  }

  Duration own_lag_{};
  Duration assigning_time_{};
  Duration time_spent_{};
  std::map<Lane, uint32_t> counts_;
  std::map<Lane, uint64_t> turns_;  // How often each count has been set.
  std::map<std::string, Presence> workers_;
  std::map<std::string, Attempt> attempts_;
  Driver driver_{runtime, {.plan = {.pools = 2}}};
};

const bool has_scripts =
    register_scripts("DriverScript", "driver.txt", std::make_unique<DriverStage>);

}  // namespace
}  // namespace patchcensus
