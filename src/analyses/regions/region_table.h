// A census of millions of regions on several maps, in one pass, into one table.
//
// The regions come in batches of neighbours. The leaf that holds a batch's middle places it once,
// counts all of it on each map in turn as `run` would, and writes its rows. So no summary climbs
// the tree, and no node holds more than a batch (journal/registers.md).
#pragma once

#include "analyses/analysis.h"
#include "analyses/regions/region_batches.h"

namespace patchcensus {

struct RegionTableJob {
  std::vector<Inputs> layers;      // Without regions. The first has the output.
  std::vector<std::string> names;  // Of those, or none if the request is not for layers.
  PagedSet pages;                  // From pages_on_the_map, unless the job has a grid.
  bool by_reference = false;       // For `verify`.
};

[[nodiscard]] PassPointer region_table_pass(RegionTableJob job);

}  // namespace patchcensus
