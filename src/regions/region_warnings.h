// What a result should say about its polygons.
#pragma once

#include "regions/region_set.h"

namespace patchcensus {

// Names the regions that hold no cell's centre, those that are partly off the map, those made of
// several features, and those that may have been meant to cross the antimeridian.
[[nodiscard]] std::vector<std::string> warnings_about(const RegionSet& set, const MapInfo& map);

}  // namespace patchcensus
