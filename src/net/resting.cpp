#include "net/resting.h"

#include <algorithm>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

// Resting threads count too. With fewer, a user's one or two tasks would keep her busy by resting.
constexpr double usual_threads_per_core = 2.5;
constexpr double seconds_to_be_busy = 1;
constexpr double most_seconds = 2;

constexpr int clock_time_per_least_time = 32;
constexpr Duration advance = 1s;
constexpr Duration longest_debt = 10s;

}  // namespace

bool RestingRule::is_busy(double threads_per_core, Instant now) {
  const std::lock_guard lock(mutex_);
  const Instant before = counted_until_.value_or(now);
  counted_until_ = std::max(before, now);
  const double seconds = std::chrono::duration<double>(*counted_until_ - before).count();
  seconds_at_work_ = std::clamp(
      seconds_at_work_ + seconds * (threads_per_core - usual_threads_per_core), 0.0, most_seconds);
  return now < busy_until_ || seconds_at_work_ > seconds_to_be_busy;
}

void RestingRule::count_as_busy(Instant now) {
  const std::lock_guard lock(mutex_);
  busy_until_ = now + 1s;
}

void RestingRule::charge(Duration processor_time_per_core, Instant now) {
  const Duration time_to_earn = clock_time_per_least_time * processor_time_per_core;
  Instant before = earned_at_;
  while (!earned_at_.compare_exchange_weak(
      before, std::min(std::max(before, now) + time_to_earn, now + longest_debt))) {
  }
}

bool RestingRule::has_had_its_least(Instant now) const {
  return earned_at_.load() > now + advance;
}

}  // namespace patchcensus
