// The cells whose centres lie within some metres of a cell's centre, on the ground.
//
//     . # # # .      Each row of the circle reaches equally far to the west and the east. Where the
//     # # o # #      cells' size depends on the row, so does the circle. It then takes the
//     . # # # .      distances of grid/ruler.h, so it has the cells of a buffer round that centre.
#pragma once

#include <span>
#include <utility>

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
  // neighbours. Beyond a ground's first and last row it holds only cells of its own column, which
  // show that it leaves the map. This is the slow, obvious twin of CircleRows.
  [[nodiscard]] bool holds(int64_t row, int64_t cols, int64_t rows) const;

  // The width and the height of the cells of a row. Beyond the map, its outermost rows repeat.
  [[nodiscard]] std::pair<double, double> cell_m(int64_t row) const;
};

}  // namespace patchcensus
