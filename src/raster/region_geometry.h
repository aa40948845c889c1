// What regions need of GDAL before a census: to be judged valid, and moved into the map's CRS.
#pragma once

#include <ogr_api.h>
#include <optional>
#include <span>

#include "raster/georeference.h"
#include "regions/layer.h"

namespace patchcensus {

struct DestroyGeometry {
  void operator()(OGRGeometryH geometry) const { GDAL(OGR_G_DestroyGeometry)(geometry); }
};
using Geometry = std::unique_ptr<void, DestroyGeometry>;

// Requires: GDAL is loaded.
[[nodiscard]] Geometry geometry_of(std::span<const Polygon> polygons);

// Such as "EPSG:5070", if the CRS is exactly that one. Requires: GDAL is loaded.
[[nodiscard]] std::optional<std::string> code_of_crs(const std::string& wkt);

// Refuses, by its name, the first region with a polygon that is not valid by the OGC's rules.
[[nodiscard]] Result<> check_polygons(const std::vector<Region>& regions);

// Moves each vertex into the map's CRS, and as in gdal_rasterize the edges between them stay
// straight. Where either side has no CRS, nothing moves.
[[nodiscard]] Result<std::vector<Region>> reproject(RegionLayer layer, const MapInfo& map);

}  // namespace patchcensus
