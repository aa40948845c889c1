// How far x runs in one turn round the Earth, read from the text of a CRS.
//
// PROJ knows this for any projection (raster/crs/crs_pair.h), but a node cannot load it, and every
// process that opens an imported map must come to the same answer.
#pragma once

#include <string_view>

namespace patchcensus {

// In the unit of the CRS. Zero unless it is one of the usual cylindrical projections, in WKT 2.
[[nodiscard]] double period_in_wkt(std::string_view wkt);

// A full turn in the unit of a geographic CRS in WKT 2. Zero for any other CRS.
[[nodiscard]] double angular_period_in_wkt(std::string_view wkt);

// Whether it is a geographic CRS that is derived from another, as one with a rotated pole is.
[[nodiscard]] bool is_derived_geographic(std::string_view wkt);

}  // namespace patchcensus
