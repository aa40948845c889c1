// Exchanges columns and rows.
#pragma once

#include "grid/cells.h"

namespace patchcensus {

[[nodiscard]] inline Rect transposed(const Rect& rect) {
  return {rect.row, rect.col, rect.rows, rect.cols};
}

// Sets the rectangle, the bytes and the palette of `to`.
inline void transpose(const Cells& from, Cells& to) {
  const Rect rect = transposed(from.rect());
  to.reset(rect);
  to.palette = from.palette;
  for (int64_t y = rect.row; y < rect.end_row(); ++y) {
    for (int64_t x = rect.col; x < rect.end_col(); ++x) *to.at(x, y) = *from.at(y, x);
  }
}

}  // namespace patchcensus
