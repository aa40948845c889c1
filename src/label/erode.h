// Finds the cells that lie deep inside their patch, as one bit for each cell.
//
// A cell is one step deep if it equals its four neighbours. It is N steps deep if it and its four
// neighbours are all N - 1 steps deep, and that no longer involves the classes. So only the first
// step reads the cells, and each further step handles 64 of them in a word.
#pragma once

#include <vector>

#include "grid/cells.h"

namespace patchcensus {

struct CellBits {
  Rect rect;
  size_t words_per_row = 0;
  std::vector<uint64_t> words;  // The lowest bit of a word is its westernmost cell.

  [[nodiscard]] const uint64_t* row(int64_t number) const {
    return &words[(number - rect.row) * words_per_row];
  }
};

// Sets `bits` for the cells of `rect` that have the same byte as all cells within `depth` steps.
// Requires: `rect` lies within `cells`, and `depth` is at least one.
void erode(const Cells& cells, const Rect& rect, int64_t depth, CellBits& bits);

}  // namespace patchcensus
