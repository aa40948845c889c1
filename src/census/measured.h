// What a result says of the cells that it measured, so that a reader can see a wrong cell size or
// no-data value.
#pragma once

#include "base/json.h"
#include "census/job.h"
#include "metrics/totals.h"

namespace patchcensus {

// The size and unit of the map's cells, its no-data values and whether it has a mask.
[[nodiscard]] Json how_cells_were_read(const MapInfo& map);

// Of a landscape's `cells`, the share that is no-data, in the map or by the reclass.
// Requires: there are some.
[[nodiscard]] double share_left_out(const Totals& totals, uint64_t cells);

}  // namespace patchcensus
