// How far x runs in one turn round the Earth, read from the text of a CRS.
//
// PROJ knows this for any projection (raster/crs/crs_pair.h), but it is slow to load, and a node
// must ask it in a sandbox. So opening an imported map asks it only where the text does not tell.
#pragma once

#include <optional>
#include <string_view>

#include "grid/cylinder.h"

namespace patchcensus {

// Its lengths are in the unit of the CRS.
struct Cylinder {
  RowSpacing spacing = RowSpacing::even;
  double period = 0;
  double equator_y = 0;
  double y_per_degree = 0;  // Of the `y_deg` that latitude_on_cylinder takes.
};

// Nothing unless it is one of the usual cylindrical projections, in WKT 2.
[[nodiscard]] std::optional<Cylinder> cylinder_in_wkt(std::string_view wkt);

// That one's period, or else zero.
[[nodiscard]] double period_in_wkt(std::string_view wkt);

// Whether a map whose longer side is `extent`, in the unit of the CRS, could reach half way round
// a cylinder that period_in_wkt does not know.
[[nodiscard]] bool may_span_an_unusual_cylinder(std::string_view wkt, double extent);

struct Ellipsoid {
  double radius_m = 0;  // Of the equator.
  double flattening = 0;
};

[[nodiscard]] Ellipsoid ellipsoid_in_wkt(std::string_view wkt);

// A full turn in the unit of a geographic CRS in WKT 2. Zero for any other CRS.
[[nodiscard]] double angular_period_in_wkt(std::string_view wkt);

// Whether it is a geographic CRS that is derived from another, as one with a rotated pole is.
[[nodiscard]] bool is_derived_geographic(std::string_view wkt);

// Whether it is plain longitude and latitude on WGS 84, in degrees, as GeoJSON has them.
[[nodiscard]] bool is_wgs84_in_degrees(std::string_view wkt);

}  // namespace patchcensus
