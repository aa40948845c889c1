// The length of the shortest way between two points of an ellipsoid.
//
// The formulas are Vincenty's (Survey Review 23, 1975), which are good to a millimetre on the
// Earth. His iteration fails for points that are nearly opposite, so here it falls back on
// bisection.
#pragma once

#include "grid/ground.h"

namespace patchcensus {

struct Parallel {
  double radius_m = 0;
  double height_m = 0;  // Above the plane of the equator.
};

// It takes about a microsecond, and gives the same bits on every processor and in either order.
// Requires: the longitudes differ by 0 to 180 degrees.
[[nodiscard]] double geodesic_m(const LonLatGrid& grid, Parallel from, Parallel to,
                                double longitude_deg);

}  // namespace patchcensus
