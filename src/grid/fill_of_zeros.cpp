#include "grid/fill_of_zeros.h"

#include <algorithm>

namespace patchcensus {
namespace {

Result<bool> is_all_zeros(const CellSource& map, const Rect& rect) {
  Cells cells;
  TRY(map.read(rect, cells));
  return std::all_of(cells.data(), cells.data() + rect.cell_count(),
                     [&](uint8_t byte) { return cells.palette[byte] == 0; });
}

Result<bool> has_zeros_in_two_corners(const CellSource& map) {
  const auto [cols, rows] = map.info().shape;
  const int64_t side = std::min<int64_t>(16, std::min(cols, rows) / 10);
  const auto is_zero = [&](int64_t col, int64_t row) {
    return is_all_zeros(map, {col, row, side, side});
  };
  TRY_ASSIGN(const bool begins_with_zeros, is_zero(0, 0));
  if (!begins_with_zeros) return false;
  for (const auto& [col, row] :
       {std::pair{cols - side, int64_t{0}}, {0, rows - side}, {cols - side, rows - side}}) {
    TRY_ASSIGN(const bool is_another, is_zero(col, row));
    if (is_another) return true;
  }
  return false;
}

// In nine squares of the middle, far more edges must lie between two classes than beside a zero.
Result<bool> has_few_edges_of_zeros(const CellSource& map) {
  const auto [cols, rows] = map.info().shape;
  const Shape size{std::min<int64_t>(128, cols / 4), std::min<int64_t>(128, rows / 4)};
  uint64_t beside_zeros = 0;
  uint64_t between_classes = 0;
  Cells cells;
  for (int64_t square = 0; square < 9; ++square) {
    const Rect rect{cols * (1 + square % 3) / 4 - size.cols / 2,
                    rows * (1 + square / 3) / 4 - size.rows / 2, size.cols, size.rows};
    TRY(map.read(rect, cells));
    for (int64_t row = rect.row; row < rect.end_row(); ++row) {
      for (int64_t col = rect.col + 1; col < rect.end_col(); ++col) {
        const Code left = cells.code_at(col - 1, row);
        const Code right = cells.code_at(col, row);
        if (left == right || left == no_data || right == no_data) continue;
        ++(left == 0 || right == 0 ? beside_zeros : between_classes);
      }
    }
  }
  return between_classes > 10 * beside_zeros;
}

}  // namespace

Result<bool> needs_warning_about_fill(const CellSource& map) {
  constexpr int64_t least_side = 50;
  const MapInfo& info = map.info();
  if (info.nodata != NoDataRule{} || std::min(info.shape.cols, info.shape.rows) < least_side ||
      std::ranges::count(info.warnings, warning_about_fill) > 0) {
    return false;
  }
  auto found = has_zeros_in_two_corners(map);
  if (found.value_or(false)) found = has_few_edges_of_zeros(map);
  return found || found.error().problem == Problem::unavailable ? found : false;
}

}  // namespace patchcensus
