#include "grid/ground_circle.h"

#include <algorithm>
#include <cmath>

namespace patchcensus {
namespace {

// A cell at exactly the radius is within it, however the two were rounded.
double squared_radius(const GroundCircle& circle) {
  return circle.radius_m * circle.radius_m * (1 + 1e-9);
}

// Without a ground, the unit is a cell's height.
int64_t height_in_units(const GroundCircle& circle, int64_t row) {
  if (circle.ground == nullptr) return 1;
  return static_cast<int64_t>(
      circle.ground->height(std::clamp<int64_t>(row, 0, circle.ground->rows() - 1)));
}

double unit_m(const GroundCircle& circle) {
  return circle.ground != nullptr ? circle.ground->units().length_m : circle.height_m;
}

}  // namespace

std::pair<double, double> GroundCircle::cell_m(int64_t row) const {
  if (ground == nullptr) return {width_m, height_m};
  row = std::clamp<int64_t>(row, 0, ground->rows() - 1);
  const double height = static_cast<double>(ground->height(row)) * ground->units().length_m;
  return {static_cast<double>(ground->area(row)) * ground->units().area_m2 / height, height};
}

// The way between two parallels runs as far east as the geometric mean of their widths says. That
// is the straight line, to a part in 24 of the square of the longitude between them, in radians.
bool GroundCircle::holds(int64_t row, int64_t cols, int64_t rows) const {
  if (std::abs(cols) + std::abs(rows) <= 1) return true;
  int64_t half_units = 0;
  for (int64_t at = std::min(row, row + rows); at < std::max(row, row + rows); ++at) {
    half_units += height_in_units(*this, at) + height_in_units(*this, at + 1);
  }
  const double down_m = static_cast<double>(half_units) * unit_m(*this) / 2;
  return static_cast<double>(cols * cols) * cell_m(row).first * cell_m(row + rows).first +
             down_m * down_m <=
         squared_radius(*this);
}

// Cells are narrowest at one end of the rows. They are lowest there too, or in some projections
// between the ends, where their height changes slowly.
int64_t GroundCircle::reach(int64_t first_row, int64_t end_row, int64_t limit) const {
  const int64_t steps = ground == nullptr ? 1 : 16;
  int64_t most = 1;
  for (int64_t step = 0; step <= steps; ++step) {
    const int64_t row = first_row + (end_row - 1 - first_row) * step / steps;
    const auto [width, height] = cell_m(row);
    const double guess = 2 * radius_m / std::min(width, height) + 1;
    const auto cut = static_cast<int64_t>(std::min(guess, static_cast<double>(limit + 1)));
    CircleRows circles(*this, row, row + 1, cut);
    for (int64_t rows = -cut; const int64_t half : circles.half_widths(row)) {
      if (half >= 0) most = std::max({most, half, std::abs(rows)});
      ++rows;
    }
  }
  return most;
}

CircleRows::CircleRows(const GroundCircle& circle, int64_t first_row, int64_t end_row,
                       int64_t reach)
    : circle_(circle), top_(first_row - reach), halves_(2 * reach + 1) {
  if (circle.ground == nullptr) end_row = first_row + 1;  // All are alike.
  int64_t half_units = 0;
  for (int64_t row = top_; row < end_row + reach; ++row) {
    const int64_t height = height_in_units(circle, row);
    widths_m_.push_back(circle.cell_m(row).first);
    middles_.push_back(half_units + height);
    half_units += 2 * height;
  }
}

std::span<const int64_t> CircleRows::half_widths(int64_t row) {
  const int64_t reach = std::ssize(halves_) / 2;
  if (circle_.ground == nullptr && halves_[reach] > 0) return halves_;
  const int64_t own = circle_.ground == nullptr ? reach : row - top_;
  const double half_unit_m = unit_m(circle_) / 2;
  for (int64_t rows = -reach; rows <= reach; ++rows) {
    const double down_m = static_cast<double>(middles_[own + rows] - middles_[own]) * half_unit_m;
    const double rest = squared_radius(circle_) - down_m * down_m;
    const double cols = rest < 0 ? -1 : std::sqrt(rest / (widths_m_[own] * widths_m_[own + rows]));
    halves_[reach + rows] = std::max(
        static_cast<int64_t>(std::min(cols, static_cast<double>(reach))), 1 - std::abs(rows));
  }
  return halves_;
}

}  // namespace patchcensus
