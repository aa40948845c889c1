// Steps along two rows of runs that face each other, from one end of a run to the next.
#pragma once

#include <algorithm>
#include <span>

#include "grid/summary.h"

namespace patchcensus {

// Calls meet(a, b, faces) for each stretch along which the patches a and b face each other. Where
// a run of each row ends at once, it then calls corner(a, b, next_a, next_b). Any other cells that
// touch at a corner belong to runs that also share a face.
// Requires: the rows are equally long, and not empty.
void walk_seam(std::span<const RimRun> near, std::span<const RimRun> far, auto meet, auto corner) {
  auto a = near.begin();
  auto b = far.begin();
  uint32_t a_left = a->length_cells;
  uint32_t b_left = b->length_cells;
  for (;;) {
    const uint32_t faces = std::min(a_left, b_left);
    meet(a->patch, b->patch, faces);
    a_left -= faces;
    b_left -= faces;
    if (a_left == 0 && b_left == 0) {
      if (a + 1 == near.end()) return;
      corner(a->patch, b->patch, a[1].patch, b[1].patch);
    }
    if (a_left == 0) a_left = (++a)->length_cells;
    if (b_left == 0) b_left = (++b)->length_cells;
  }
}

}  // namespace patchcensus
