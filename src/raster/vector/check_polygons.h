// Judges polygons by the OGC's rules, with GEOS. But rings may touch themselves and each other.
#pragma once

#include "regions/layer.h"
#include "regions/time_limit.h"

namespace patchcensus {

// Refuses, by its name, the first region with a polygon that is not valid. The check takes
// quadratic time on some shapes, so a region on which it would pass `limit` is refused too.
[[nodiscard]] Result<> check_polygons(const std::vector<Region>& regions,
                                      const TimeLimit& limit = {});

}  // namespace patchcensus
