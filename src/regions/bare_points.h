// Points without a CRS are in the map's coordinates, as under the titles x and y of a table. But
// people put degrees there too.
#pragma once

#include "base/result.h"
#include "grid/map_info.h"
#include "regions/box.h"

namespace patchcensus {

// Refuses such points if `points`, the box round them, is far more likely to be in degrees.
[[nodiscard]] Result<> check_are_no_degrees(const Box& points, const MapInfo& map);

}  // namespace patchcensus
