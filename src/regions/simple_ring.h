// A quick proof that a polygon is valid, which needs no GEOS.
//
// Runs of consecutive edges form a tree of boxes, and only edges whose boxes meet are compared.
// Whatever rounding leaves in doubt counts as a crossing, so that GEOS has the last word on it.
#pragma once

#include "regions/layer.h"

namespace patchcensus {

// False if two edges cross or touch, and also if that is too close or too slow to tell. Time is
// linear in the vertices. Requires: check_ring has passed.
[[nodiscard]] bool is_surely_simple(const Ring& ring);

// The same for all its rings together, and each hole must lie within the outline alone.
[[nodiscard]] bool is_surely_valid(const Polygon& polygon);

}  // namespace patchcensus
