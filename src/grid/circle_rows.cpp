#include "grid/circle_rows.h"

#include <algorithm>

namespace patchcensus {

CircleRows::CircleRows(const GroundCircle& circle, int64_t reach)
    : circle_(circle), halves_(2 * reach + 1) {
  if (circle.ground == nullptr) {
    for (int64_t rows = 0, half = reach; rows <= reach; ++rows) {
      while (half >= 0 && !circle.holds(0, half, rows)) --half;
      halves_[reach - rows] = halves_[reach + rows] = half;
    }
    return;
  }
  const Ruler& ruler = ruler_.emplace(*circle.ground);
  squared_radius_ = ruler.squared_of(circle.radius_m);
  for (int64_t cols = 0; cols <= reach && static_cast<double>(2 * cols) <= ruler.turn_cols();
       ++cols) {
    alongs_.push_back(ruler.along(static_cast<double>(cols)));
  }
}

std::span<const int64_t> CircleRows::half_widths(int64_t row) {
  if (!ruler_) return halves_;
  const Ruler& ruler = *ruler_;
  const int64_t reach = std::ssize(halves_) / 2;
  const int64_t first = std::max<int64_t>(row - reach, 0);
  const int64_t end = std::min(row + reach + 1, circle_.ground->rows());
  between_.resize(end - first);
  ruler.between_rows(first, static_cast<double>(row) + 0.5, between_);

  // The straight line through the Earth decides, unless it is very nearly the radius.
  const double longest = ruler.longest_straight(squared_radius_);
  const auto holds = [&](const Ruler::Rows& rows, int64_t cols) {
    const double straight = rows.across + rows.scale * alongs_[cols];
    return straight <= longest &&
           (ruler.longest_straight(straight) <= squared_radius_ ||
            ruler.are_within(rows, static_cast<double>(cols), squared_radius_));
  };
  int64_t half = -1;
  for (int64_t rows = -reach; rows <= reach; ++rows) {
    if (row + rows < first || row + rows >= end) {
      half = circle_.holds(row, 0, rows) ? 0 : -1;
    } else {
      const Ruler::Rows& between = between_[row + rows - first];
      while (half + 1 < std::ssize(alongs_) && holds(between, half + 1)) ++half;
      while (half >= 0 && !holds(between, half)) --half;
    }
    halves_[reach + rows] = std::max(half, 1 - std::abs(rows));
  }
  return halves_;
}

}  // namespace patchcensus
