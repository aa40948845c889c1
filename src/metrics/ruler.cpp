#include "metrics/ruler.h"

#include <numbers>

namespace patchcensus {
namespace {

constexpr double radians_per_degree = std::numbers::pi / 180;
constexpr double generous = 1 + 1e-9;

// By its series. Requires: the angle is within a quarter turn of zero.
double sine_of(double degrees) {
  const double x = degrees * radians_per_degree;
  double sum = 1;
  for (int n = 22; n > 0; n -= 2) sum = 1 - x * x * (1.0 / (n * (n + 1))) * sum;
  return x * sum;
}

// In radians, and a quarter turn from 1 on. It halves the angle until a short series will do.
double arcsine_of(double x) {
  if (x >= 1) return std::numbers::pi / 2;
  if (x > 0.01) return 2 * arcsine_of(x / std::sqrt(2 + 2 * std::sqrt(1 - x * x)));
  const double xx = x * x;
  return x + x * xx * (1.0 / 6 + xx * (3.0 / 40 + xx * (15.0 / 336)));
}

double mean_radius_m(const LonLatGrid& grid) {
  return grid.radius_m * (1 - grid.flattening / 3);
}

double squared_eccentricity(const LonLatGrid& grid) {
  return grid.flattening * (2 - grid.flattening);
}

// Remembers the results for the last few thousand keys, which must not be negative.
template <class Value>
Value remembered(std::vector<std::pair<int64_t, Value>>& memo, int64_t key, auto compute) {
  constexpr size_t slots = 2048;
  if (memo.empty()) memo.resize(slots, {-1, {}});
  auto& slot = memo[static_cast<size_t>(key) % slots];
  if (slot.first != key) slot = {key, compute()};
  return slot.second;
}

int64_t whole_cells(double cells) {
  return static_cast<int64_t>(std::min<double>(cells * generous, max_side_cells));
}

}  // namespace

Ruler::Ruler(const MapInfo& map, const CellSize& cell)
    : grid_(map.ground ? &map.ground->grid() : nullptr),
      map_rows_(map.shape.rows),
      unit_m_(map.ground ? 1 : std::max(cell.width_m, cell.height_m)),
      width_(cell.width_m / unit_m_),
      height_(cell.height_m / unit_m_) {}

// The first and last rows may be cut short by a pole.
Ruler::Parallel Ruler::parallel_at(double y) const {
  const auto latitude_of = [&](double line) {
    return std::clamp(grid_->top_deg + line * grid_->row_step_deg, -90.0, 90.0);
  };
  const double line = std::floor(y);
  const double top = latitude_of(line);
  const double latitude = top + (y - line) * (latitude_of(line + 1) - top);
  const double sine = sine_of(latitude);
  const double e2 = squared_eccentricity(*grid_);
  const double normal_m = grid_->radius_m / std::sqrt(1 - e2 * sine * sine);
  return {normal_m * sine_of(90 - std::abs(latitude)), normal_m * (1 - e2) * sine};
}

Ruler::Parallel Ruler::parallel_of(int64_t row) const {
  return remembered(parallels_, row, [&] { return parallel_at(static_cast<double>(row) + 0.5); });
}

Ruler::Rows Ruler::between(const Parallel& a, const Parallel& b) {
  const double out = a.radius_m - b.radius_m;
  const double up = a.height_m - b.height_m;
  return {out * out + up * up, a.radius_m * b.radius_m};
}

Ruler::Rows Ruler::between(double y, double other_y) const {
  if (grid_ != nullptr) return between(parallel_at(y), parallel_at(other_y));
  const double down = (y - other_y) * height_;
  return {down * down};
}

double Ruler::along(double cols) const {
  if (grid_ == nullptr) return (cols * width_) * (cols * width_);
  const double half_deg = std::abs(cols) * grid_->col_step_deg / 2;
  const double sine = sine_of(std::min(half_deg, 180 - half_deg));
  return 4 * sine * sine;
}

// The short way round is for the caller to find, so beyond half a turn this grows no more.
double Ruler::along_cells(int64_t cols) const {
  return remembered(alongs_, cols,
                    [&] { return along(std::min(static_cast<double>(cols), half_a_turn())); });
}

double Ruler::chord(int64_t row, int64_t other_row, int64_t cols) const {
  const Rows rows = between(parallel_of(row), parallel_of(other_row));
  return rows.across + rows.scale * along_cells(cols);
}

double Ruler::span(int64_t row, int64_t other_row, int64_t cols) const {
  // In a wider rectangle, the two points that lie farthest apart need not be corners.
  constexpr double widest_deg = 60;
  const double stretch = static_cast<double>(cols) * grid_->col_step_deg / widest_deg;
  const double turn = stretch > 1 ? 1 : along_cells(cols);  // 4 sin²(30°) is 1.
  const Parallel a = parallel_of(row);
  const Parallel b = parallel_of(other_row);
  const Rows rows = between(a, b);
  const double radius_m = std::max(a.radius_m, b.radius_m);
  // The side gets a little of the height, so that a higher rectangle never ties with a lower one.
  const double longest =
      std::max(rows.across + rows.scale * turn, radius_m * radius_m * turn + rows.across / 1024);
  return stretch > 1 ? longest * stretch * stretch : longest;
}

double Ruler::arc(double chord_m) const {
  const double diameter_m = 2 * mean_radius_m(*grid_);
  return diameter_m * arcsine_of(chord_m / diameter_m);
}

double Ruler::squared_of(double metres) const {
  double length = metres / unit_m_;
  if (grid_ != nullptr) {
    const double diameter_m = 2 * mean_radius_m(*grid_);
    length = diameter_m * sine_of(std::min(90.0, metres / diameter_m / radians_per_degree));
  }
  return length * length * generous;
}

Rect Ruler::reach(const Rect& box, double squared) const {
  const double length = std::sqrt(squared);
  const auto grown_by = [&](int64_t cols, int64_t rows) {
    return Rect{box.col - cols, box.row - rows, box.cols + 2 * cols, box.rows + 2 * rows};
  };
  if (grid_ == nullptr)
    return grown_by(whole_cells(length / width_), whole_cells(length / height_));

  // How many steps a chord of that length can span on a circle.
  const auto steps = [&](double radius_m, double step_deg) {
    if (length * generous >= 2 * radius_m) return max_side_cells;
    return 1 + whole_cells(2 * arcsine_of(length / (2 * radius_m)) / radians_per_degree / step_deg);
  };
  // A meridian bends most at the equator, and a parallel is shortest nearest to a pole.
  const int64_t rows =
      steps(grid_->radius_m * (1 - squared_eccentricity(*grid_)), std::abs(grid_->row_step_deg));
  const double least_radius_m =
      std::min(parallel_of(std::max<int64_t>(0, box.row - rows)).radius_m,
               parallel_of(std::min(map_rows_, box.end_row() + rows) - 1).radius_m);
  return grown_by(steps(least_radius_m, grid_->col_step_deg), rows);
}

}  // namespace patchcensus
