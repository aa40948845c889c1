// Finds the regions that are partly off the map. Their metrics describe only the rest.
#pragma once

#include "grid/map_info.h"
#include "regions/plane.h"
#include "regions/time_limit.h"

namespace patchcensus {

// A region is marked if more than this share of it is off the map.
inline constexpr double tolerated_share_off_the_map = 0.1;

// `regions` are as they were drawn. Each one that comes near the map's edge is clipped to it.
void mark_regions_partly_off(std::vector<Region>& regions, const CrsPair& crs, const MapInfo& map,
                             const TimeLimit& limit = {});

}  // namespace patchcensus
