// Polygons in the OGC's well-known binary: little-endian, and in two dimensions.
#pragma once

#include <span>

#include "regions/layer.h"

namespace patchcensus {

// Of the reason that a client gives in place of a shape that is not valid.
inline constexpr size_t max_flaw_bytes = 600;

// As a MultiPolygon.
[[nodiscard]] std::string to_wkb(std::span<const Polygon> polygons);

// Adds those of a Polygon or a MultiPolygon. `name` is the region's, for an error.
[[nodiscard]] Result<> add_wkb(std::string_view wkb, const std::string& name,
                               std::vector<Polygon>& polygons);

}  // namespace patchcensus
