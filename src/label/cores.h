// Core areas: what is left of each patch when its edge has been worn away.
//
//     F F F F F F F     . . . . . . .     At a depth of one cell, this patch has two cores. They
//     F F F W F F F     . F . . . F .     are labeled and merged like the patches of a second map,
//     F F F F F F F     . . . . . . .     and each adds its area and a count of one to its patch.
#pragma once

#include "grid/summary.h"

namespace patchcensus {

// A tile's work follows the depth, and this is a kilometre on a 10 m map.
inline constexpr int64_t max_edge_depth = 100;

// A summary whose patches are the cores of `tile`: all of them, in row-major order, and with all
// four rims. A cell is core if no other class, no no-data and no edge of `cells` lies within the
// frame's edge depth: its circle, if it has one, or else so many steps through faces.
// Requires: no class has two bytes, and the depth is at least one.
[[nodiscard]] Summary find_cores(const Cells& cells, const Rect& tile, const Frame& frame);

}  // namespace patchcensus
