// A set of cells as one bit for each, so that growing it handles 64 cells at a time.
#pragma once

#include "analyses/morphology/morphology.h"
#include "label/erode.h"

namespace patchcensus::morphology {

// Requires: the cells' width is a multiple of 64.
[[nodiscard]] CellBits bits_where(const Cells& cells, uint8_t byte);

// Adds `step` to each cell whose bit is set. Requires: both have the same rectangle.
void add_where(const CellBits& bits, uint8_t step, Cells& cells);

// The cells that have one of `bits` within reach. It is right only for cells that lie at least
// the edge width from the rectangle's sides. Time follows the edge width, not its square.
[[nodiscard]] CellBits within_reach_of(const CellBits& bits, const Question& asked);

// How many of `count` bytes are `byte`. It may read 63 more.
[[nodiscard]] uint64_t count_bytes(const uint8_t* bytes, size_t count, uint8_t byte);

}  // namespace patchcensus::morphology
