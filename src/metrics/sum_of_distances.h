// The distances from all cells of a piece to one point of a projected map, a vector at a time.
#pragma once

#include "metrics/measure.h"

namespace patchcensus {

// Vector code may read this many entries past the last column's.
inline constexpr size_t slack_columns = 8;

// The sum of sqrt(of_row + of_col) * scale over the cells, with each term rounded to a whole
// number. The two lists have the squared offsets of the rows and the columns of the piece's box.
// Requires: each term is below 2^63.
[[nodiscard]] Int128 sum_of_distances(const PatchPiece& piece, std::span<const double> of_row,
                                      std::span<const double> of_col, double scale);

}  // namespace patchcensus
