// Prepares outlines and links for a driver that writes them in longitude and latitude.
//
// An edge that is straight on the map is a curve there, and without more vertices it would stray
// across its neighbours. At the antimeridian and round a pole, the drivers guess how to cut an
// outline, and often guess wrong.
#pragma once

#include "grid/map_info.h"
#include "raster/crs/crs_pair.h"

namespace patchcensus {

// For one thread at a time.
class OutlinesInDegrees {
 public:
  OutlinesInDegrees(const MapInfo& map, OGRSpatialReferenceH crs);

  // Adds vertices, in the map's coordinates. False if the outline crosses the antimeridian, lies
  // beyond it, or goes round a pole.
  [[nodiscard]] bool prepare(OGRGeometryH outline) const;

  // KML's drivers do not cut a line there, and GeoJSON's do not always. Takes over a line of two
  // points, and returns it or its two parts.
  [[nodiscard]] OGRGeometryH cut_at_antimeridian(OGRGeometryH line) const;

 private:
  [[nodiscard]] double longitude_of(Vertex point) const;
  [[nodiscard]] Vertex last_on_the_side_of(Vertex start, Vertex end) const;
  [[nodiscard]] double longest_step_degrees(OGRGeometryH part) const;

  double cell_side_;
  bool is_geographic_;
  Transform to_wgs84_;
};

}  // namespace patchcensus
