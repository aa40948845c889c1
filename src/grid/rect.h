// A rectangle of cells, in the whole raster's coordinates. Rows count downwards.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

namespace patchcensus {

// GDAL's limit too. It lets a cell's row and column share one 64-bit number.
inline constexpr int64_t max_side_cells = INT32_MAX;

struct Shape {
  int64_t cols = 0;
  int64_t rows = 0;

  bool operator==(const Shape&) const = default;
};

struct Rect {
  int64_t col = 0;
  int64_t row = 0;
  int64_t cols = 0;
  int64_t rows = 0;

  [[nodiscard]] int64_t end_col() const { return col + cols; }
  [[nodiscard]] int64_t end_row() const { return row + rows; }
  [[nodiscard]] bool empty() const { return cols <= 0 || rows <= 0; }
  [[nodiscard]] uint64_t cell_count() const { return static_cast<uint64_t>(cols * rows); }
  [[nodiscard]] bool contains(const Rect& other) const {
    return col <= other.col && row <= other.row && other.end_col() <= end_col() &&
           other.end_row() <= end_row();
  }

  bool operator==(const Rect&) const = default;
};

[[nodiscard]] inline Rect intersect(const Rect& a, const Rect& b) {
  const int64_t col = std::max(a.col, b.col);
  const int64_t row = std::max(a.row, b.row);
  return {col, row, std::max<int64_t>(0, std::min(a.end_col(), b.end_col()) - col),
          std::max<int64_t>(0, std::min(a.end_row(), b.end_row()) - row)};
}

[[nodiscard]] inline Rect grown(const Rect& rect, int64_t margin) {
  return {rect.col - margin, rect.row - margin, rect.cols + 2 * margin, rect.rows + 2 * margin};
}

[[nodiscard]] constexpr int64_t divide_up(int64_t value, int64_t step) {
  return (value + step - 1) / step;
}

// The tile that holds this cell, on a grid of `step` that is anchored at cell 0,0.
[[nodiscard]] inline Rect tile_at(int64_t col, int64_t row, Shape step) {
  return {col / step.cols * step.cols, row / step.rows * step.rows, step.cols, step.rows};
}

// `rect` cut along the lines of such a grid, in row-major order.
[[nodiscard]] std::vector<Rect> tiles_of(const Rect& rect, Shape step);

// "COL,ROW,COLS,ROWS", as --window takes it.
[[nodiscard]] std::string to_string(const Rect& rect);

}  // namespace patchcensus
