// One life of one process: a Loop that can be paused, and killed at any step.
//
// Death can come in the middle of a handler or an offload. The code then runs on to its end, but
// nothing that it does reaches the network, the store or the ledger.
#pragma once

#include <deque>

#include "sim/world.h"

namespace patchcensus::sim {

class Process final : public Loop {
 public:
  // `work_time` is the longest that an offload computes, unless it lags.
  Process(World& world, std::string name, int threads, Duration work_time);

  [[nodiscard]] Instant now() const override { return world_.now() + clock_origin_; }
  void after(Duration delay, std::function<void()> then) override;
  void offload(std::function<void()> work, std::function<void()> then) override;
  void count_lost_thread(const std::string& user, int change) override;

  void kill();
  void stop();  // As by SIGTERM.
  void pause() { ++pauses_; }
  void resume();

  // The offload that is running never returns, and the process dies a moment later.
  void crash_this_thread();

  // From now on no offload returns, as on a mount that hangs. The logic's thread runs on.
  void hang_threads() { free_threads_ = INT32_MIN / 2; }

  // The next offload never returns, as if one file hung. Later ones are not affected.
  void hang_next_offload() { hangs_next_ = true; }

  // The offload that is running takes memory until the process is killed for it.
  void exhaust_memory();

  // It is over its memory budget, and is paused until that has passed.
  void swell_and_pause();
  [[nodiscard]] uint64_t memory_bytes() const { return memory_bytes_; }

  // Called after each step that others can see.
  void risk_death();

  // The offload that is running only waits, and so takes no time to compute.
  void is_only_waiting() { only_waiting_ = true; }

  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] bool is_alive() const { return alive_; }
  [[nodiscard]] bool is_running() const { return alive_ && pauses_ == 0; }
  [[nodiscard]] bool is_crashing() const { return crashing_; }
  [[nodiscard]] std::optional<std::string> job_that_crashed() const { return crashed_job_; }
  [[nodiscard]] bool can_act() const { return alive_ && !in_crashed_thread_; }

  std::function<void()> on_death;
  std::function<void()> on_stop;
  Instant cut_from_ledger_until;
  Instant cut_from_store_until;
  int64_t wall_clock_offset_ms = 1'800'000'000'000;

 private:
  struct Offload {
    std::function<void()> work;
    std::function<void()> then;
  };

  void begin_offloads();
  void run_offload(Offload& offload);

  World& world_;
  std::string name_;
  int free_threads_;
  Duration work_time_;
  Duration clock_origin_;
  std::deque<Offload> offloads_;
  std::vector<std::function<void()>> backlog_;  // What came due during a pause.
  uint64_t memory_bytes_ = 0;
  int pauses_ = 0;
  bool hangs_next_ = false;
  bool alive_ = true;
  bool crashing_ = false;
  std::optional<std::string> crashed_job_;
  bool in_crashed_thread_ = false;
  bool only_waiting_ = false;
  bool is_slow_step_ = false;
};

}  // namespace patchcensus::sim
