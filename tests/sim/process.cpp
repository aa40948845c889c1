#include "sim/process.h"

#include "base/working_for.h"

namespace patchcensus::sim {

Process::Process(World& world, std::string name, int threads, Duration work_time)
    : world_(world),
      name_(std::move(name)),
      free_threads_(threads),
      work_time_(work_time),
      clock_origin_(world.dice.up_to(1000h)) {}

void Process::after(Duration delay, std::function<void()> then) {
  if (!alive_) return;
  world_.after(delay, [this, then = std::move(then)]() mutable {
    if (!alive_) return;
    if (pauses_ > 0) return backlog_.push_back(std::move(then));
    then();
  });
}

void Process::offload(std::function<void()> work, std::function<void()> then) {
  offloads_.push_back({std::move(work), std::move(then)});
  begin_offloads();
}

void Process::count_lost_thread(const std::string& /*user*/, int change) {
  free_threads_ += change;
  begin_offloads();
}

void Process::begin_offloads() {
  for (; free_threads_ > 0 && !offloads_.empty(); offloads_.pop_front()) {
    --free_threads_;
    after(world_.dice.up_to(world_.dice.chance(world_.weather.lag) ? 500ms : 1ms),
          [this, offload = std::move(offloads_.front())]() mutable { run_offload(offload); });
  }
}

void Process::run_offload(Offload& offload) {
  only_waiting_ = false;
  offload.work();
  if (name_.starts_with("worker")) ++world_.counts["cost: steps that workers computed"];
  if (std::exchange(in_crashed_thread_, false)) return;
  if (std::exchange(hangs_next_, false)) return;
  Dice& dice = world_.dice;
  Duration taken = dice.up_to(only_waiting_ ? 2ms : work_time_);
  if (dice.chance(world_.weather.lag)) taken += dice.any_scale(5s);
  if (std::exchange(is_slow_step_, false)) taken += 1s;
  after(taken, [this, then = std::move(offload.then)] {
    ++free_threads_;
    begin_offloads();
    then();
  });
}

void Process::kill() {
  if (std::exchange(alive_, false) && on_death) on_death();
}

void Process::stop() {
  if (alive_ && on_stop) on_stop();
  kill();
}

void Process::resume() {
  if (--pauses_ > 0) return;
  for (const auto& overdue : std::exchange(backlog_, {})) {
    if (alive_) overdue();
  }
}

void Process::crash_this_thread() {
  crashing_ = in_crashed_thread_ = true;
  if (const std::string* job_id = WorkingFor::job_of_this_thread()) crashed_job_ = *job_id;
  after(400ms, [this] { kill(); });
}

void Process::exhaust_memory() {
  in_crashed_thread_ = true;
  memory_bytes_ = uint64_t{8} << 30;
  after(400ms, [this] { kill(); });
}

void Process::swell_and_pause() {
  memory_bytes_ = uint64_t{8} << 30;
  is_slow_step_ = true;
  world_.after(300ms, [this] { pause(); });
  world_.after(15s, [this] {
    memory_bytes_ = 0;
    resume();
  });
}

void Process::risk_death() {
  if (!alive_ || !world_.dice.chance(world_.weather.sudden_death)) return;
  world_.note("fault: death between two steps", name_);
  kill();
}

}  // namespace patchcensus::sim
