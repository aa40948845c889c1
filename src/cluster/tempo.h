// How often workers beat and leads look, and how long they wait for one another.
//
// None of these is a constant. At fixed rates, a slow cluster spends more on watching its tasks the
// longer they take, which slows it further, and at fixed limits it takes the living for dead and
// runs their tasks again. So rates fall as a task ages, and both yield to the lane's lag.
#pragma once

#include <algorithm>

#include "base/loop.h"

namespace patchcensus {

// A young task beats faster. Most jobs are over by the time that it is old, and a dead worker's
// silence is then most of their wait.
inline constexpr Duration young_beat_every = std::chrono::milliseconds(25);
inline constexpr Duration youth = std::chrono::milliseconds(300);
inline constexpr Duration beat_every = std::chrono::milliseconds(100);
inline constexpr Duration longest_beat_period = std::chrono::seconds(2);

// Work that shows no progress for this long may hang, so someone else is asked as well. A whole
// cluster reading one store can take seconds over each pack, and running those leaves twice only
// slows it further.
inline constexpr Duration stuck_limit = std::chrono::seconds(15);

// An old task's death is noticed within a quarter of the time that it has run, or 1.75 s.
[[nodiscard]] constexpr Duration beat_period(Duration age, Duration lag) {
  const Duration by_age =
      age < youth ? young_beat_every : std::clamp(age / 14, beat_every, 5 * beat_every);
  return std::clamp(lag, by_age, longest_beat_period);
}

[[nodiscard]] constexpr Duration review_period(Duration age, Duration lag) {
  using std::chrono::milliseconds;
  return std::clamp<Duration>(std::max(age / 20, lag / 2), milliseconds(10), milliseconds(500));
}

// What to add to any wait for a message. Its sender's connection may be slower than ours.
[[nodiscard]] constexpr Duration slack_for(Duration lag) {
  return 4 * lag;
}

}  // namespace patchcensus
