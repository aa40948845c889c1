// One seed's run: a cluster starts, a map is imported, analysts work through a storm, and then the
// cluster must finish everything, fall quiet and collect its garbage.
#pragma once

#include "sim/scenario.h"

namespace patchcensus::sim {

struct Verdict {
  std::string broken_promise;  // Empty if all were kept.
  uint64_t fingerprint = 0;
  Counts counts;
};

// The same seed gives the same run, event for event.
[[nodiscard]] Verdict run_seed(uint64_t seed, const Twist& twist);

// On the thread of a run, its seed. For reporting a crash.
[[nodiscard]] uint64_t running_seed();

}  // namespace patchcensus::sim
