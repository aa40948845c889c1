// The runs that a halo needs on a longitude/latitude map, besides the outermost ones. So does a
// map in a cylindrical projection whose ends may overlap.
//
// On a plane, a cell p with others of its class on all four sides is nearest to nothing outside. On
// the round Earth the shortest way bends towards a pole, and over a long distance it can pass them.
//
//     . . n . .      Take a cell q to the east. If it lies beyond e, then e hides p from it, as
//     w . p . e      long as the parallel is nearly straight from p to e. Otherwise q lies above or
//     . . s . .      below the rectangle, only a few columns away, and n or s hides p.
//
// So only the cells at the ends of a long gap in a row stay in the halo. Such a cell is nearest to
// nothing that is much further off than its gap is long, and goes once the rectangle holds all of
// that. Where a map holds the same ground twice, every run stays. journal/halo-on-the-globe.md has
// the proof.
#pragma once

#include "measuring/run_tree.h"

namespace patchcensus {

struct HiddenRun : LabelledRun {
  int32_t sight_cols = 0;  // As Ruler::sight gives them.
  int32_t sight_rows = 0;

  [[nodiscard]] Rect in_sight() const {
    return {int64_t{col} - sight_cols, int64_t{row} - sight_rows,
            length() + int64_t{2} * sight_cols, 1 + int64_t{2} * sight_rows};
  }
};
using HiddenRuns = std::vector<HiddenRun>;

}  // namespace patchcensus
