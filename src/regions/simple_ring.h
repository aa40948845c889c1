// A quick proof that a ring is simple, which is all that a polygon without holes needs to be valid.
//
// Runs of consecutive edges form a tree of boxes, and only edges whose boxes meet are compared.
// Whatever rounding leaves in doubt counts as a crossing, so that GEOS has the last word on it.
#pragma once

#include "regions/layer.h"

namespace patchcensus {

// False if two edges cross or touch, and also if that is too close or too slow to tell. Time is
// linear in the vertices. Requires: check_ring has passed.
[[nodiscard]] bool is_surely_simple(const Ring& ring);

}  // namespace patchcensus
