// The part of a polygon that matters to one tile of a map, still in the CRS in which it was drawn.
#pragma once

#include <memory>

#include "regions/plane.h"

namespace patchcensus {

struct Fragment {
  std::shared_ptr<const Polygon> rings;
  Box box;
  bool is_whole = true;  // Nothing has been clipped from it.
};

[[nodiscard]] Fragment whole_fragment(Polygon polygon, const Plane& plane);

// What lies within `box` on the ground. Fragments move by whole periods to get there.
[[nodiscard]] std::vector<Fragment> fragments_within(const Fragment& fragment, Box box,
                                                     const Plane& plane);

// Whether it holds the place on the ground that `point` stands for.
[[nodiscard]] bool holds(const Fragment& fragment, Vertex point, const Plane& plane);

}  // namespace patchcensus
