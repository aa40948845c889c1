#include "grid/ground_circle.h"

#include <algorithm>
#include <cmath>

#include "grid/circle_rows.h"

namespace patchcensus {
namespace {

// Along the meridian, from the middle of `row` to that of a row beyond the map.
double metres_beyond(const Ground& ground, int64_t row, int64_t beyond) {
  const int64_t outermost = std::clamp<int64_t>(beyond, 0, ground.rows() - 1);
  const auto on_the_map =
      static_cast<double>(ground.height(std::min(row, outermost), std::abs(row - outermost) + 1));
  const double more_rows = static_cast<double>(std::abs(beyond - outermost)) - 0.5;
  return ground.units().length_m * (on_the_map - static_cast<double>(ground.height(row)) / 2 +
                                    more_rows * static_cast<double>(ground.height(outermost)));
}

}  // namespace

std::pair<double, double> GroundCircle::cell_m(int64_t row) const {
  if (ground == nullptr) return {width_m, height_m};
  row = std::clamp<int64_t>(row, 0, ground->rows() - 1);
  const double height = static_cast<double>(ground->height(row)) * ground->units().length_m;
  return {static_cast<double>(ground->area(row)) * ground->units().area_m2 / height, height};
}

// A cell at exactly the radius is within it, however the two were rounded.
bool GroundCircle::holds(int64_t row, int64_t cols, int64_t rows) const {
  if (std::abs(cols) + std::abs(rows) <= 1) return true;
  const auto across = static_cast<double>(std::abs(cols));
  const auto down = static_cast<double>(rows);
  if (ground == nullptr) {
    return is_at_least(radius_m * radius_m,
                       across * across * width_m * width_m + down * down * height_m * height_m);
  }
  if (row + rows < 0 || row + rows >= ground->rows()) {
    return cols == 0 && is_at_least(radius_m, metres_beyond(*ground, row, row + rows));
  }
  const Ruler ruler(*ground);
  const double y = static_cast<double>(row) + 0.5;
  return 2 * across <= ruler.turn_cols() &&
         ruler.are_within(ruler.between(y + down, y), across, ruler.squared_of(radius_m));
}

// Cells are narrowest at one end of the rows. They are lowest there too, or in some projections
// between the ends, where their height changes slowly.
int64_t GroundCircle::reach(int64_t first_row, int64_t end_row, int64_t limit) const {
  const int64_t steps = ground == nullptr ? 1 : 16;
  int64_t most = 1;
  for (int64_t step = 0; step <= steps; ++step) {
    const int64_t row = first_row + (end_row - 1 - first_row) * step / steps;
    const auto [width, height] = cell_m(row);
    // Round a pole, half a parallel is pi times as long as the way to the pole.
    const double guess = 4 * radius_m / std::min(width, height) + 1;
    const auto cut = static_cast<int64_t>(std::min(guess, static_cast<double>(limit + 1)));
    CircleRows circles(*this, cut);
    for (int64_t rows = -cut; const int64_t half : circles.half_widths(row)) {
      if (half >= 0) most = std::max({most, half, std::abs(rows)});
      ++rows;
    }
  }
  return most;
}

}  // namespace patchcensus
