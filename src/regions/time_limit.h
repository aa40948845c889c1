// How much processor time a stranger's polygons may take. It counts the calling thread's own time,
// so that a busy machine refuses no more than an idle one.
#pragma once

#include <ctime>
#include <limits>

namespace patchcensus {

class TimeLimit {
 public:
  TimeLimit() = default;  // No limit.
  explicit TimeLimit(double seconds) : end_seconds_(seconds_used() + seconds) {}

  [[nodiscard]] double seconds_left() const { return end_seconds_ - seconds_used(); }
  [[nodiscard]] bool has_passed() const { return seconds_left() < 0; }

 private:
  static double seconds_used() {
    timespec used{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
    return static_cast<double>(used.tv_sec) + 1e-9 * static_cast<double>(used.tv_nsec);
  }

  double end_seconds_ = std::numeric_limits<double>::infinity();
};

}  // namespace patchcensus
