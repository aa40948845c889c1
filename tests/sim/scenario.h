// What a seed decides before its run begins.
#pragma once

#include "control/settings.h"
#include "exec/plan.h"
#include "sim/world.h"
#include "store/cluster_store.h"

namespace patchcensus::sim {

// What the command line adds to every seed.
struct Twist {
  Duration rest{};  // Between the import and the errands.

  // Many plain censuses come at once. Leads die in their last merge, and all workers connect again.
  bool is_burst = false;

  // The cluster indexes every map and rechecks every answer, and clients ask for indexes too.
  bool has_indexes = false;
};

struct Scenario {
  Twist twist;
  uint32_t control_nodes = 3;
  uint32_t workers = 1;
  uint32_t most_cores = 1;  // Of one worker.
  uint32_t users = 1;
  PlanSettings plan;
  ControlSettings control;
  ClusterStore::Kind store_kind = ClusterStore::Kind::bucket;
  Duration work_time{};  // The longest that a task computes.

  Shape map;
  uint32_t errands = 0;  // Censuses, mostly.
  bool has_poison = false;

  Duration storm{};  // How long the errands and the faults go on.
  bool storm_from_the_start = false;
  Weather weather;
  uint32_t faults = 0;

  [[nodiscard]] uint32_t cores_of(uint32_t worker) const {
    return worker % 3 == 2 ? 1 : most_cores;
  }
};

// One seed in 2,000 has 1,000 workers.
[[nodiscard]] Scenario draw_scenario(uint64_t seed, const Twist& twist, Dice& dice);

}  // namespace patchcensus::sim
