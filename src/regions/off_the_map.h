// Finds the regions of which the map shows only a part, since their metrics describe only that
// part.
#pragma once

#include "grid/map_info.h"
#include "regions/plane.h"

namespace patchcensus {

// A region is marked if more than this share of it is off the map.
inline constexpr double tolerated_share_off_the_map = 0.1;

// `regions` are as they were drawn. The share is estimated from a lattice of points, and only for
// the first thousand regions that come near the map's edge.
void mark_regions_partly_off(std::vector<Region>& regions, const CrsPair& crs, const MapInfo& map);

}  // namespace patchcensus
