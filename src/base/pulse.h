// Tells work that takes long from work that hangs.
//
// The thread that does the work gives *signs of life*, and the logic watches them (hang_watch.h).
// Each tile, merge and answered call is such a sign. So is processor time (net/time_account.h),
// which covers the long loops between them, but only up to a limit: a loop that never ends hangs
// too.
#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

#include "base/loop.h"

namespace patchcensus {

// Any thread, and a signal handler, may use it.
class Pulse {
 public:
  // Processor time shows life for this long after any other sign.
  static constexpr Duration longest_loop = std::chrono::minutes(10);

  // While it lives, its thread's signs of life go to `pulse`, which may be null.
  class Scope {
   public:
    explicit Scope(Pulse* pulse) : outer_(current.exchange(pulse)) {
      if (pulse != nullptr) pulse->has_begun_ = true;
    }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() { current = outer_; }

   private:
    Pulse* outer_;
  };

  // Null if nobody watches this thread.
  [[nodiscard]] static Pulse* of_this_thread() { return current; }

  void on_step() {
    loop_microseconds_ = 0;
    ++signs_;
  }
  void on_processor_time(Duration time) {
    processor_microseconds_ += time.count();
    if ((loop_microseconds_ += time.count()) <= longest_loop.count()) ++signs_;
  }

  // What the work would keep from others if it hung now. Its meter says so (memory_meter.h).
  void set_held_bytes(uint64_t bytes) { held_bytes_ = bytes; }
  [[nodiscard]] uint64_t held_bytes() const { return held_bytes_; }

  // Nobody waits for the work any more.
  void call_off() { is_called_off_ = true; }
  [[nodiscard]] bool is_called_off() const { return is_called_off_; }

  [[nodiscard]] bool has_begun() const { return has_begun_; }
  [[nodiscard]] Duration processor_time() const { return Duration(processor_microseconds_.load()); }
  [[nodiscard]] uint64_t signs() const { return signs_; }

 private:
  static inline constinit thread_local std::atomic<Pulse*> current = nullptr;

  std::atomic<bool> has_begun_ = false;
  std::atomic<bool> is_called_off_ = false;
  std::atomic<uint64_t> signs_ = 0;
  std::atomic<uint64_t> held_bytes_ = 0;
  std::atomic<int64_t> loop_microseconds_ = 0;
  std::atomic<int64_t> processor_microseconds_ = 0;
};

// Says that this thread's work has come one step further.
inline void show_life() {
  if (Pulse* const pulse = Pulse::of_this_thread()) pulse->on_step();
}

[[nodiscard]] inline bool is_called_off() {
  const Pulse* const pulse = Pulse::of_this_thread();
  return pulse != nullptr && pulse->is_called_off();
}

}  // namespace patchcensus
