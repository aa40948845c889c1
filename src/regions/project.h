// Moves regions into a map's CRS, so that they cover the same ground.
//
// A cell belongs to a polygon if the cell's centre, moved into the polygon's CRS, lies inside it.
// Asking that of every cell would be far too slow, and moving only the vertices goes wrong wherever
// a projection bends, tears or ends. So the map is halved into tiles until one of these holds:
//
//   1. The polygon does not come near the tile.
//   2. It covers all of the tile, which it then gets as a rectangle.
//   3. The transformation is smooth and one-to-one over its part near the tile (see lattice.h).
//      Its edges are cut into short parts, and moved.
//   4. The tile is tiny, and each of its cells is asked.
//
// Usually the third holds at once for the whole map. No rule is about any one projection.
//
// Each polygon goes through this by itself, so its cells never depend on the others.
#pragma once

#include "base/reserve.h"
#include "grid/map_info.h"
#include "regions/plane.h"
#include "regions/time_limit.h"

namespace patchcensus {

// The results are in the map's own coordinates. A polygon may become several, or none if it is off
// the map. Edges are true to a hundredth of a cell or better. A region that would take too many
// vertices or too long is refused by name.
//
// `reserve_extra` is asked for the memory that this takes beyond what polygons of their size always
// do: for the vertices that they gain, and for their copies in each tile that they go down through.
// Its refusal ends the work, so no result depends on it.
[[nodiscard]] Result<std::vector<Region>> project_regions(std::vector<Region> regions,
                                                          const CrsPair& crs, const MapInfo& map,
                                                          const TimeLimit& limit,
                                                          const Reserve& reserve_extra);

// For regions that are in the map's CRS already: puts a copy of each polygon at every multiple of
// the period at which it meets the map.
[[nodiscard]] Result<> wrap_regions(std::vector<Region>& regions, const Plane& plane,
                                    const MapInfo& map, const Reserve& reserve_extra);

}  // namespace patchcensus
