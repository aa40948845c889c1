// A set of cells as one bit for each, so that growing it handles 64 cells at a time.
#pragma once

#include "analyses/morphology/morphology.h"
#include "label/erode.h"

namespace patchcensus::morphology {

// Widened to the east, to a multiple of 64 columns.
[[nodiscard]] inline Rect in_whole_words(const Rect& rect) {
  return {rect.col, rect.row, divide_up(rect.cols, 64) * 64, rect.rows};
}

// An empty set, whose rectangle is in whole words.
[[nodiscard]] CellBits no_cells_of(const Rect& rect);

[[nodiscard]] inline bool is_set(const CellBits& bits, int64_t col, int64_t row) {
  return (bits.row(row)[(col - bits.rect.col) / 64] >> (col - bits.rect.col) % 64 & 1) != 0;
}
inline void set(CellBits& bits, int64_t col, int64_t row) {
  const int64_t number = (row - bits.rect.row) * bits.rect.cols + col - bits.rect.col;
  bits.words[number / 64] |= uint64_t{1} << number % 64;
}

// Requires: the cells' rectangle is in whole words.
[[nodiscard]] CellBits bits_where(const Cells& cells, uint8_t byte);

// Adds `step` to each cell whose bit is set. Requires: both have the same rectangle.
void add_where(const CellBits& bits, uint8_t step, Cells& cells);

// The cells that have one of `bits` within reach. It is right for cells that lie at least the edge
// width from the western and eastern sides, and for all cells if all of `bits` lie so. Time follows
// the edge width, not its square.
[[nodiscard]] CellBits within_reach_of(const CellBits& bits, const MorphologyQuestion& asked);

// How many of `count` bytes are `byte`. It may read 63 more.
[[nodiscard]] uint64_t count_bytes(const uint8_t* bytes, size_t count, uint8_t byte);

}  // namespace patchcensus::morphology
