// How far a projection's areas are from the truth.
//
// At each of a grid of places, a small square on the map is carried back to the ellipsoid and
// measured there in three dimensions, which needs no special case at a pole or the date line.
#pragma once

#include <ogr_srs_api.h>
#include <array>
#include <optional>

#include "grid/map_info.h"

namespace patchcensus {

// The largest |area on the map / area on the ground - 1|, from edge to edge of the map.
// Places that are not on the globe are passed over. Requires: `crs` is projected.
[[nodiscard]] double worst_area_distortion(const MapInfo& map, OGRSpatialReferenceH crs);

// Whether the western and eastern edges of a projected map are the same line on the ground, as
// those of a world map in an oblique cylindrical projection are. It needs four columns or more.
[[nodiscard]] bool edges_meet(const MapInfo& map, OGRSpatialReferenceH crs);

// The longitude and latitude of the map's central cell, in degrees. Nothing if it has none.
[[nodiscard]] std::optional<std::array<double, 2>> centre_on_globe(const MapInfo& map,
                                                                   OGRSpatialReferenceH crs);

}  // namespace patchcensus
