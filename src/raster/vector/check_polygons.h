// Judges polygons by the OGC's rules, with GEOS. But rings may touch themselves and each other.
#pragma once

#include "regions/layer.h"
#include "regions/time_limit.h"

namespace patchcensus {

// Whether all have passed the quick proof of regions/simple_ring.h. It needs no GDAL.
[[nodiscard]] bool are_surely_valid(const std::vector<Region>& regions);

// Refuses the regions that have a flaw, by name, unless those are to be kept.
[[nodiscard]] Result<> check_flaws(std::vector<Region>& regions, Flawed flawed);

// Gives each region with a polygon that is not valid its `flaw`, and then calls check_flaws. The
// check takes quadratic time on some shapes, so a region on which it would pass `limit` is refused.
[[nodiscard]] Result<> check_polygons(std::vector<Region>& regions, const TimeLimit& limit = {},
                                      Flawed flawed = Flawed::refused);

}  // namespace patchcensus
