// How far a projection's sizes are from the truth.
//
// At each of a grid of places, a small square on the map is carried back to the ellipsoid and
// measured there in three dimensions, which needs no special case at a pole or the date line.
#pragma once

#include <ogr_srs_api.h>
#include <array>
#include <optional>

#include "grid/map_info.h"

namespace patchcensus {

// Row by row, `scales_per_side` across and down. Here and below, `crs` must be projected.
[[nodiscard]] std::vector<LocalScale> local_scales(const MapInfo& map, OGRSpatialReferenceH crs);

// Of the most uneven among the moving windows that lie furthest out (grid/window_distortion.h).
[[nodiscard]] Distortion distortion_of_outermost_windows(const MapInfo& map,
                                                         OGRSpatialReferenceH crs,
                                                         const Rect& middles, int64_t reach);

// Whether PROJ puts some rows of a cylindrical map where its ground has them.
[[nodiscard]] bool confirms_ground(const MapInfo& map, OGRSpatialReferenceH crs);

// Whether the map would be on the Earth if its coordinates were a thousand times as large.
[[nodiscard]] bool is_beside_the_origin(const MapInfo& map);

// Whether it lies at a pole or off the land that its CRS is made for, and would then lie on that.
[[nodiscard]] bool looks_like_kilometres(const MapInfo& map, OGRSpatialReferenceH crs);

// Whether the western and eastern edges of a projected map are the same line on the ground, as
// those of a world map in an oblique cylindrical projection are. It needs four columns or more.
[[nodiscard]] bool edges_meet(const MapInfo& map, OGRSpatialReferenceH crs);

// The longitude and latitude of the map's central cell, in degrees. Nothing if it has none.
[[nodiscard]] std::optional<std::array<double, 2>> centre_on_globe(const MapInfo& map,
                                                                   OGRSpatialReferenceH crs);

}  // namespace patchcensus
