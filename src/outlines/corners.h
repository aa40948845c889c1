// A set of cells as its signed corners. These add up, so the pieces of a patch need no stitching.
//
//     + . -     + . -       + . . . -      Where four cells meet, the sign counts the north-western
//     . F .  +  . F .   =   . F . F .      and the south-eastern one, less the other two. It is
//     zero
//     - . +     - . +       - . . . +      along a straight edge, and so corners on a seam cancel.
//
// Where two cells of the set touch only at a corner, its sign is 2 or -2.
#pragma once

#include "metrics/measure.h"

namespace patchcensus {

struct SignedCorner {
  Place place = 0;  // Of the cell to the south-east of it.
  int64_t sign = 0;
};

// In any order, and a place may repeat. So two sets are added by appending one to the other.
using Corners = std::vector<SignedCorner>;

// Requires: the runs are in row-major order.
void add_corners(std::span<const CellRun> runs, Corners& corners);

// Leaves each place once, in ascending order, unless its signs add up to zero.
void simplify(Corners& corners);

// How many vertices the outline has strictly inside `rect`. Requires: the corners are simplified.
[[nodiscard]] uint64_t vertices_inside(const Corners& corners, const Rect& rect);

[[nodiscard]] uint64_t cells_within(const Corners& corners);

void write(Writer& out, const Corners& corners);
[[nodiscard]] Corners read_corners(Reader& in, const Rect& rect);

}  // namespace patchcensus
