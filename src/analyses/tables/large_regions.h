// Which regions get tables, and how a job's region is matched with a stored one.
#pragma once

#include "regions/region_set.h"
#include "tables/grouping.h"

namespace patchcensus::tables {

// The placed polygons of each region, but for discs and the squares of a grid.
[[nodiscard]] std::vector<std::span<const PlacedPolygon>> regions_with_polygons(
    const RegionSet& set);

// Whether their boxes are large enough for tables of these groupings. Under a pack's
// cells, labeling is as quick as the reads of any table.
[[nodiscard]] bool is_large_region(std::span<const PlacedPolygon> polygons,
                                   std::span<const Grouping> groupings = {});

// Equal for regions that have the same shape on the map, whatever their names or their sets.
[[nodiscard]] std::string outline_of(const RegionSet& set, std::span<const PlacedPolygon> polygons);

}  // namespace patchcensus::tables
