// How much processor time a stranger's polygons may take. It counts the calling thread's own time,
// so that a busy machine refuses no more than an idle one.
#pragma once

#include <ctime>
#include <limits>

namespace patchcensus {

class TimeLimit {
 public:
  TimeLimit() = default;  // No limit.
  explicit TimeLimit(double seconds)
      : end_seconds_(seconds_on(CLOCK_THREAD_CPUTIME_ID) + seconds),
        earliest_end_seconds_(seconds_on(CLOCK_MONOTONIC) + seconds) {}

  [[nodiscard]] double seconds_left() const {
    return end_seconds_ - seconds_on(CLOCK_THREAD_CPUTIME_ID);
  }

  // A thread's time passes no faster than the wall clock's, which is read without a system call.
  [[nodiscard]] bool has_left(double seconds) const {
    return seconds_on(CLOCK_MONOTONIC_COARSE) + seconds <= earliest_end_seconds_ ||
           seconds <= seconds_left();
  }
  [[nodiscard]] bool has_passed() const { return !has_left(0); }

 private:
  static double seconds_on(clockid_t clock) {
    timespec time{};
    clock_gettime(clock, &time);
    return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
  }

  double end_seconds_ = std::numeric_limits<double>::infinity();
  double earliest_end_seconds_ = end_seconds_;  // On the wall clock.
};

}  // namespace patchcensus
