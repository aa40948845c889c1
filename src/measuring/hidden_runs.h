// The runs that a halo needs on a longitude/latitude map, besides the outermost ones. So does a
// map in a cylindrical projection whose ends may overlap.
//
// On a plane, a cell that others hide in its row and its column is near to nothing outside. On the
// round Earth the shortest way bends towards a pole, and can pass the cells that hide it.
//
//     . . n . .      But if p and q are the nearest cells of their patches, no cell of the class is
//     w . p . e      nearer than they are to the point half-way between them. If p has others on
//     . . s . .      all four sides, that point is close to p, and so is q.
//
// So a cell that becomes hidden on one side stays in the halo, with the distance that it could see
// if it had the same gap on every side. It goes once the rectangle holds all of that. A cell that
// has gone for each of its sides is then near to nothing outside.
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

class TilePieces;

// For each class, those that can see out of the tile.
[[nodiscard]] std::map<Code, HiddenRuns> hidden_in_tile(const TilePieces& pieces,
                                                        const MeasureContext& job);

// Adds the cells that hide each other across a seam. The two lists are the outermost runs that face
// it, and `side` is the first's.
void add_hidden_at_seam(const LabelledRuns& first, const LabelledRuns& second, Side side,
                        const Ruler& ruler, HiddenRuns& hidden);

}  // namespace patchcensus
