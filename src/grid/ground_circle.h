// The cells whose centres lie within some metres of a cell's centre, on the ground.
//
//     . # # # .      Each row of the circle reaches equally far to the west and the east. Where the
//     # # o # #      cells' size depends on the row, so does the circle. It then takes the heights
//     . # # # .      and widths of grid/ground.h, so it too is the same in any tile on any machine.
#pragma once

#include <span>
#include <vector>

#include "grid/ground.h"

namespace patchcensus {

struct GroundCircle {
  double radius_m = 0;
  double width_m = 1;  // These two are a cell's, unless there is a ground.
  double height_m = 1;
  const Ground* ground = nullptr;

  // The most columns or rows that it reaches from a cell of these rows, at least 1. If that is over
  // `limit`, the answer is some number that is too.
  [[nodiscard]] int64_t reach(int64_t first_row, int64_t end_row, int64_t limit) const;

  // Whether it holds the cell that lies so far from one of `row`. It always holds the four
  // neighbours. This is the slow, obvious twin of CircleRows.
  [[nodiscard]] bool holds(int64_t row, int64_t cols, int64_t rows) const;

  // The width and the height of the cells of a row. Beyond the map, its outermost rows repeat.
  [[nodiscard]] std::pair<double, double> cell_m(int64_t row) const;
};

// The circles round the cells of some rows, cut off at `reach` columns and rows.
class CircleRows {
 public:
  CircleRows(const GroundCircle& circle, int64_t first_row, int64_t end_row, int64_t reach);

  // For each row from `reach` above `row` to `reach` below it, how many columns the circle reaches
  // to either side, or -1 if it has no cell there. Valid until the next call.
  [[nodiscard]] std::span<const int64_t> half_widths(int64_t row);

 private:
  GroundCircle circle_;
  int64_t top_;
  std::vector<double> widths_m_;
  std::vector<int64_t> middles_;  // Of the rows, in half units of the ground.
  std::vector<int64_t> halves_;
};

}  // namespace patchcensus
