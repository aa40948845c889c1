// The cells that a segment touches: those whose closed squares it meets, corners included.
//
//     # # . .      A line from corner to corner takes the cells on both sides of each corner. So no
//     # # # .      two cells on opposite sides of a line are neighbours, not even diagonally.
//     . # # #
//
// Vertices are first rounded to 2^-24 of a cell. That puts one which was meant to lie on a corner
// exactly there, and the rest is done in whole numbers, so no tiling can change a cell's fate.
#pragma once

#include <cmath>

#include "grid/ground_circle.h"
#include "grid/row_span.h"
#include "regions/layer.h"

namespace patchcensus {

inline constexpr int64_t steps_per_cell = int64_t{1} << 24;

[[nodiscard]] inline int64_t to_steps(double cells) {
  return std::llrint(cells * steps_per_cell);
}

// A wide line touches the cells within this many metres of its middle. It is a little generous, so
// that a cell at exactly half the width is among them.
[[nodiscard]] inline double reach_of_width(double width_m) {
  return width_m / 2 * (1 + 1e-7);
}

// The ends are in cell coordinates, and is_near_enough. `reach` has the radius above, or none for a
// line without a width. Distances to a row's cells are measured by the size of those cells.
void add_cells_touched(Vertex from, Vertex to, const GroundCircle& reach, const Rect& rect,
                       std::vector<RowSpan>& spans);

}  // namespace patchcensus
