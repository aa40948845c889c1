// An imported map as regions: the outline of each of its classes, named by its code.
//
// They hold the same cells as the zones of its file do (raster/vector/zones.h), and need no GDAL.
#pragma once

#include "grid/source.h"
#include "regions/region_set.h"

namespace patchcensus {

// Before a map's name in "regions". Without it, anyone's set of that name would take its place.
inline constexpr std::string_view zones_prefix = "map:";

// One thread reads all of the map, which for this many cells takes some seconds.
inline constexpr uint64_t max_cells_of_zones = 4'000'000'000;
inline constexpr size_t max_corners_of_zones = 10'000'000;

[[nodiscard]] Result<RegionLayer> zones_of(const CellSource& map, const Reserve& reserve);

}  // namespace patchcensus
