// Which of a worker's leads may wait for their parts, once they leave no room for those parts.
//
// A lead holds its polygons and its answers until its last leaf is done. Many leads can so fill a
// worker that none of their leaves fits. The worker then puts the later ones aside, which frees all
// that they hold, and begins them again when there is room.
//
// All workers use one order: older jobs first, and within a job, a walk down its tree from left to
// right. The first lead in that order always runs, and so do the next ones for as long as each lies
// within the one before. So the cluster's first unfinished leaf always has all its leads.
// Those alone may be too many for one worker, so the leads that stay release their polygons.
#pragma once

#include <vector>

#include "exec/order.h"
#include "exec/plan.h"

namespace patchcensus {

struct LeadNeed {
  const Order* order = nullptr;
  Branch branch;
  uint64_t bytes = 0;
};

// For each of `leads`, whether it may run if they have `room_bytes` together.
[[nodiscard]] std::vector<bool> leads_that_fit(const std::vector<LeadNeed>& leads,
                                               uint64_t room_bytes);

}  // namespace patchcensus
