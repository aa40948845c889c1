// From the corners of a whole patch to its rings, without looking at any cell.
//
// Along a row, an edge joins the first corner to the second, the third to the fourth, and so on.
// The same holds down a column. So the only choice is at a pinch, where two cells touch at a corner
// and four edges meet:
//
//     F | .      If the cells are in different 4-way pieces, each ring turns round one of them.
//     --+--      If they are in one piece, that would make a ring touch itself. The rings then turn
//     . | F      round the two gaps instead.
#pragma once

#include <optional>

#include "outlines/corners.h"
#include "outlines/outline.h"

namespace patchcensus {

// Nothing if they are not the corners of any cells. Requires: they are simplified.
[[nodiscard]] std::optional<Outline> trace_outline(const Corners& corners);

}  // namespace patchcensus
