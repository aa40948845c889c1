// Finds the cells that lie deep inside their patch, as one bit for each cell.
//
// A cell is one step deep if it equals its four neighbours. It is N steps deep if it and its four
// neighbours are all N - 1 steps deep, and that no longer involves the classes. So only the first
// step reads the cells, and each further step handles 64 of them in a word.
//
// A circle is all of one class if its middle column is, and each of its rows. A row that reaches N
// columns is N - 1 steps along the row from one that reaches 1. So the circle's rows are taken from
// the widest down, and share those steps. Its time follows the radius too, and not the area.
#pragma once

#include <vector>

#include "grid/cells.h"
#include "grid/ground_circle.h"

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

// The same for all cells within the circle, in the rows of `tile` alone. It spans `reach` at most.
void erode_by_circle(const Cells& cells, const Rect& rect, const GroundCircle& circle,
                     int64_t reach, const Rect& tile, CellBits& bits);

}  // namespace patchcensus
