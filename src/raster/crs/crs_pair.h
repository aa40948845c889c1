// Describes CRSs and the transformation between them, for regions/project.h.
#pragma once

#include <optional>

#include "raster/crs/georeference.h"
#include "regions/plane.h"

namespace patchcensus {

// `turn` is 360 for degrees.
[[nodiscard]] Plane lon_lat_plane(double turn);

// Requires, for all of these: GDAL is loaded.
[[nodiscard]] Plane plane_of(OGRSpatialReferenceH crs);

// Null if PROJ knows no way. For one thread.
[[nodiscard]] Transform transform_between(OGRSpatialReferenceH from, OGRSpatialReferenceH to);

// Nothing if PROJ knows no way from one to the other and back. For one thread.
[[nodiscard]] std::optional<CrsPair> crs_pair(OGRSpatialReferenceH drawn, OGRSpatialReferenceH map);

// From `crs` to longitude and latitude on its own datum. Null if there is no way.
[[nodiscard]] Transform to_lon_lat(OGRSpatialReferenceH crs);

}  // namespace patchcensus
