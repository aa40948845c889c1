#include "grid/rect.h"

#include <fmt/format.h>

namespace patchcensus {

std::vector<Rect> tiles_of(const Rect& rect, Shape step) {
  const Rect first = tile_at(rect.col, rect.row, step);
  std::vector<Rect> tiles;
  for (int64_t row = first.row; row < rect.end_row(); row += step.rows) {
    for (int64_t col = first.col; col < rect.end_col(); col += step.cols) {
      tiles.push_back(intersect({col, row, step.cols, step.rows}, rect));
    }
  }
  return tiles;
}

std::string to_string(const Rect& rect) {
  return fmt::format("{},{},{},{}", rect.col, rect.row, rect.cols, rect.rows);
}

}  // namespace patchcensus
