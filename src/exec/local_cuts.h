// How a pass is cut into leaves for the threads of one machine.
#pragma once

#include <functional>

#include "exec/plan.h"

namespace patchcensus {

struct LocalCuts {
  Rect bounds;
  Shape grain;               // Cuts fall on multiples of this,
  bool from_corner = false;  // counted from the corner of the bounds and not from that of the map.
  uint64_t leaf_cells = 0;   // The usual size of a leaf.

  // If set, says whether an index answers for just this rectangle. Its parts would each take
  // longer.
  std::function<bool(const Rect&)> is_indexed;
};

// In the order of a quadtree, so that threads which take them in turn sweep the map side by side.
// The last leaves are smaller, so that the threads finish together.
[[nodiscard]] std::vector<Part> cut_for_threads(const LocalCuts& cuts, int threads);

}  // namespace patchcensus
