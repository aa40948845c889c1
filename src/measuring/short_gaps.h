// Tells which gaps between cells of a class are too short to let either cell see out of its tile
// (hidden_runs.h). Those are most gaps, and this is far quicker than Ruler::sight.
#pragma once

#include "metrics/ruler.h"

namespace patchcensus {

class ShortGaps {
 public:
  // A shorter gap sees no further for its length than a longer one, but for the rounding.
  ShortGaps(const Rect& tile, const Ruler& ruler) : by_col_(tile.cols), by_row_(tile.rows) {
    const int64_t gap = 1 + std::min(tile.cols, tile.rows) / 4;
    Shape most{gap, gap};
    for (int64_t row = tile.row; row < tile.end_row(); ++row) {
      const Shape sight = ruler.sight(row, {gap, gap});
      most = {std::max(most.cols, sight.cols), std::max(most.rows, sight.rows)};
    }
    fill(by_col_, gap, most.cols);
    fill(by_row_, gap, most.rows);
  }

  // The longest such gap to the west or north of a run. Places count from the tile's corner.
  [[nodiscard]] int64_t longest_at(int64_t first_col, int64_t last_col, int64_t row) const {
    return std::min({by_col_[first_col], by_col_[last_col], by_row_[row]});
  }

 private:
  static void fill(std::vector<int64_t>& longest, int64_t gap, int64_t sight) {
    constexpr int64_t rounding = 3;
    for (int64_t at = 0, size = std::ssize(longest); at < size; ++at) {
      longest[at] = std::clamp(
          std::min((at - rounding) * gap / (sight + gap), (size - 1 - at - rounding) * gap / sight),
          int64_t{0}, gap);
    }
  }

  std::vector<int64_t> by_col_;
  std::vector<int64_t> by_row_;
};

// The longest gaps from a run's cells to the next of their class, in their row and their columns.
// Short ones are left out, so `cols` is zero if the run cannot see out of the tile.
struct Gaps {
  uint16_t row = 0;  // The run's, from the top of the tile.
  uint16_t cols = 0;
  uint16_t rows = 0;

  void add(int64_t more_cols, int64_t more_rows) {
    cols = std::max<int64_t>(cols, more_cols);
    rows = std::max<int64_t>(rows, more_rows);
  }
};

}  // namespace patchcensus
