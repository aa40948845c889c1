// What a node has done to an analyst's regions before it admits their job.
#pragma once

#include "base/reserve.h"
#include "grid/map_info.h"
#include "regions/layer.h"

namespace patchcensus {

// check_polygons and then reproject, each within its processor time. If that needs more memory than
// polygons of their size usually do, `reserve_extra` is asked for the difference.
[[nodiscard]] Result<std::vector<Region>> check_and_reproject(RegionLayer layer, const MapInfo& map,
                                                              double checking_seconds,
                                                              double placing_seconds,
                                                              const Reserve& reserve_extra);

}  // namespace patchcensus
