// The distances from all cells of a piece to one point, a vector at a time.
#pragma once

#include "metrics/exact.h"
#include "metrics/measure.h"

namespace patchcensus {

// Vector code may read this many entries past the last column's.
inline constexpr size_t slack_columns = 8;

// The sum of each cell's size times its Ruler::length, which is first multiplied by `scale` and
// rounded. The two lists are for the rows and the columns of the piece's box.
// Requires: each rounded length is below 2^63.
[[nodiscard]] WideSum sum_of_distances(const PatchPiece& piece, std::span<const Ruler::Rows> rows,
                                       std::span<const double> alongs, double scale,
                                       const MeasureContext& job);

}  // namespace patchcensus
