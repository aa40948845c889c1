// What a node has done to an analyst's regions before it admits their job.
#pragma once

#include "base/reserve.h"
#include "grid/map_info.h"
#include "regions/layer.h"

namespace patchcensus {

// check_polygons and then reproject. A node gives each a limit of processor time, and uses a
// sandbox unless the polygons are plainly valid and in the map's CRS. If that needs more memory
// than polygons of their size usually do, `reserve_extra` is asked for the difference.
// Polygons that we have traced from a map's cells are valid as they are, and are not checked.
[[nodiscard]] Result<std::vector<Region>> check_and_reproject(
    RegionLayer layer, const MapInfo& map, Flawed flawed,
    const Reserve& reserve_extra = reserve_nothing, bool is_traced = false);

}  // namespace patchcensus
