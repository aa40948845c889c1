// Polygons in the OGC's well-known binary: little-endian, and in two dimensions.
#pragma once

#include <span>

#include "regions/layer.h"

namespace patchcensus {

// As a MultiPolygon.
[[nodiscard]] std::string to_wkb(std::span<const Polygon> polygons);

// Adds those of a Polygon or a MultiPolygon. `name` is the region's, for an error.
[[nodiscard]] Result<> add_wkb(std::string_view wkb, const std::string& name,
                               std::vector<Polygon>& polygons);

}  // namespace patchcensus
