// Lays the pieces of each patch that crosses the antimeridian side by side.
//
//     a . . b      b | a      The piece at the western edge moves one turn to the east,
//     a . . .  ->  . | a      to where it touches the piece at the eastern edge.
#pragma once

#include "grid/summary.h"

namespace patchcensus {

// How many columns to the east each open patch moves. In each patch, some piece does not move.
// Requires: `whole` is the summary of a whole landscape that wraps.
[[nodiscard]] std::vector<int64_t> shifts_at_antimeridian(const Summary& whole, const Frame& frame);

}  // namespace patchcensus
