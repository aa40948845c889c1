// What regions need of GDAL before a census: to be moved into the map's CRS.
#pragma once

#include <ogr_api.h>
#include <optional>
#include <span>

#include "base/reserve.h"
#include "raster/crs/georeference.h"
#include "regions/plane.h"
#include "regions/time_limit.h"

namespace patchcensus {

struct DestroyGeometry {
  void operator()(OGRGeometryH geometry) const { GDAL(OGR_G_DestroyGeometry)(geometry); }
};
using Geometry = std::unique_ptr<void, DestroyGeometry>;

// Requires: GDAL is loaded.
[[nodiscard]] Geometry geometry_of(std::span<const Polygon> polygons);

// Such as "EPSG:5070", if the CRS is exactly that one. Requires: GDAL is loaded.
[[nodiscard]] std::optional<std::string> code_of_crs(const std::string& wkt);

// The regions in the map's own coordinates, where they cover the same ground (regions/project.h).
// Regions without a CRS are taken to be in the map's. If the map has none, nothing moves.
[[nodiscard]] Result<std::vector<Region>> reproject(RegionLayer layer, const MapInfo& map,
                                                    const TimeLimit& limit = {},
                                                    const Reserve& reserve_extra = reserve_nothing);

// The same again and again, on one thread. It keeps the last transformation, which took PROJ
// milliseconds to find. Here and below, a region that cannot be in its CRS gets a flaw.
class Reprojector {
 public:
  [[nodiscard]] Result<std::vector<Region>> operator()(RegionLayer layer, const MapInfo& map,
                                                       const TimeLimit& limit,
                                                       const Reserve& reserve_extra);

 private:
  Result<> prepare(const std::string& drawn_crs, const std::string& map_wkt);

  std::string drawn_crs_;
  std::string map_wkt_;
  CrsPair pair_;  // Without transformations if the two are the same.
  Transform unproject_;
};

// For regions that are in the map's CRS already, whose plane that is. It needs no GDAL.
[[nodiscard]] Result<std::vector<Region>> place_as_drawn(RegionLayer layer, const Plane& plane,
                                                         const MapInfo& map,
                                                         const Reserve& reserve_extra);

// Finds all the flaws that check_polygons and reproject would, without a map.
[[nodiscard]] Result<> check_layer(RegionLayer& layer, Flawed flawed);

}  // namespace patchcensus
