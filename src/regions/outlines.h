// A job's polygons, as the page draws them and runs them again.
#pragma once

#include "regions/region_set.h"

namespace patchcensus {

// In the map's own coordinates, each with a "name".
[[nodiscard]] std::string outlines_as_geojson(const RegionSet& set, const Geotransform& transform);

}  // namespace patchcensus
