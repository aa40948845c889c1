#include "grid/ruler.h"

#include "grid/trigonometry.h"

namespace patchcensus {
namespace {

constexpr double generous = 1 + size_rounding;

double mean_radius_m(const LonLatGrid& grid) {
  return grid.radius_m * (1 - grid.flattening / 3);
}

double squared_eccentricity(const LonLatGrid& grid) {
  return grid.flattening * (2 - grid.flattening);
}

// Remembers the results for the last few thousand keys, which must not be negative.
template <class Value>
[[gnu::always_inline]] inline Value remembered(std::vector<std::pair<int64_t, Value>>& memo,
                                               int64_t key, auto compute) {
  constexpr size_t slots = 2048;
  const size_t slot = static_cast<size_t>(key) % slots;
  if (memo.empty() || memo[slot].first != key) [[unlikely]] {
    [&]() __attribute__((noinline)) {
      memo.resize(slots, {-1, {}});
      memo[slot] = {key, compute()};
    }();
  }
  return memo[slot].second;
}

int64_t whole_cells(double cells) {
  return static_cast<int64_t>(std::min<double>(cells * generous, max_side_cells));
}

// The metres themselves, if no small whole numbers have their ratio.
std::array<double, 2> whole_sides_of(const CellSize& cell) {
  for (int rows = 1; rows <= 100; ++rows) {
    const double cols = cell.width_m / cell.height_m * rows;
    if (is_same_size(cols, std::round(cols))) return {std::round(cols), 1.0 * rows};
  }
  return {cell.width_m, cell.height_m};
}

}  // namespace

double turn_cols_of(const MapInfo& map) {
  if (map.turn_cols > 0) return map.turn_cols;
  if (!map.ground) {
    return map.wraps ? static_cast<double>(map.shape.cols)
                     : std::numeric_limits<double>::infinity();
  }
  // Even a map that wraps may be up to half a column short of a turn, or over it.
  // Files give a step of a third of a degree only to so many digits.
  const double turn = 360 / map.ground->grid().col_step_deg;
  return std::abs(turn - std::round(turn)) < 1e-11 * turn ? std::round(turn) : turn;
}

Ruler::Ruler(const MapInfo& map, const CellSize& cell)
    : grid_(map.ground ? &map.ground->grid() : nullptr),
      spacing_(map.ground ? map.ground->spacing() : RowSpacing::even),
      map_rows_(map.shape.rows),
      turn_cols_(turn_cols_of(map)),
      rounded_turn_cols_(std::llround(std::min(turn_cols_, 0x1p60))),
      unit_m_(map.ground ? 1 : std::max(cell.width_m, cell.height_m)),
      width_(cell.width_m / unit_m_),
      height_(cell.height_m / unit_m_),
      whole_sides_(whole_sides_of(cell)),
      per_whole_square_(1 / (std::ranges::max(whole_sides_) * std::ranges::max(whole_sides_))) {
  if (is_flat()) return;
  const double e2 = squared_eccentricity(*grid_);
  per_mean_radius2_ = 1 / (mean_radius_m(*grid_) * mean_radius_m(*grid_));
  per_equator_radius2_ = 1 / (grid_->radius_m * grid_->radius_m);
  second_eccentricity2_ = e2 / (1 - e2);
}

Ruler::Ruler(const Ground& ground)
    : Ruler({.shape = {1, ground.rows()}, .ground = {std::shared_ptr<void>(), &ground}}, {}) {}

std::pair<int64_t, int64_t> Ruler::turns_near(int64_t least, int64_t most) const {
  return {static_cast<int64_t>(std::floor(static_cast<double>(least) / turn_cols_)),
          static_cast<int64_t>(std::ceil(static_cast<double>(most) / turn_cols_))};
}

// A map may go round the Earth several times.
double Ruler::cols_apart_round_the_earth(int64_t least, int64_t most) const {
  double apart = std::min(static_cast<double>(least), turn_cols_ / 2);
  const auto [first, last] = turns_near(least, most);
  for (int64_t turns = std::max<int64_t>(first, 1); turns <= last && apart > 0; ++turns) {
    const auto nearest = static_cast<double>(std::clamp(cols_of_turns(turns), least, most));
    apart = std::min(apart, std::abs(static_cast<double>(turns) * turn_cols_ - nearest));
  }
  return apart;
}

// Rows that mirror each other across the equator are counted from there, so that they round alike.
double Ruler::latitude_of(double line) const {
  const double halves = 2 * grid_->top_deg / grid_->row_step_deg;
  const bool mirrors = std::abs(halves - std::round(halves)) <= 1e-11 * std::abs(halves);
  const double y_deg = mirrors ? (line + std::round(halves) / 2) * grid_->row_step_deg
                               : grid_->top_deg + line * grid_->row_step_deg;
  return latitude_on_cylinder(spacing_, y_deg, grid_->flattening);
}

double Ruler::remembered_latitude(int64_t line) const {
  const auto compute = [&] { return latitude_of(static_cast<double>(line)); };
  return line < 0 ? compute() : remembered(latitudes_, line, compute);
}

// At least the difference in latitude.
double Ruler::degrees_between(int64_t line, int64_t other_line) const {
  if (spacing_ != RowSpacing::even) {
    return std::abs(remembered_latitude(line) - remembered_latitude(other_line));
  }
  return static_cast<double>(std::abs(line - other_line)) * std::abs(grid_->row_step_deg);
}

// At least the rows of the map, above or below `box`, that lie wholly within so many degrees of it.
int64_t Ruler::rows_within(const Rect& box, double degrees) const {
  if (spacing_ == RowSpacing::even) return whole_cells(degrees / std::abs(grid_->row_step_deg));
  int64_t rows = 0;
  const auto falls_short = [&](int64_t line, int64_t to) {
    return (to < line ? to > 0 : to < map_rows_) && degrees_between(line, to) <= degrees * generous;
  };
  const auto are_too_few = [&](int64_t count) {
    return falls_short(box.row, box.row - count - 1) ||
           falls_short(box.end_row(), box.end_row() + count + 1);
  };
  // Latitudes are costly, so it skips the steps that the height of the first row makes needless.
  const double guess = std::min(degrees / degrees_between(box.row, box.row + 1), 1e9);
  while (static_cast<double>(rows + 2) < 0.85 * guess) rows += 1 + rows / 8;
  if (rows > 0) rows = are_too_few(rows) ? rows + 1 + rows / 8 : 0;
  while (are_too_few(rows)) rows += 1 + rows / 8;
  return std::min(rows, max_side_cells);
}

double Ruler::y_of_place(double y) const {
  if (is_flat() || spacing_ != RowSpacing::even) return y;
  const double line = std::floor(y);
  const double top = latitude_of(line);
  const double bottom = latitude_of(line + 1);
  if (top == bottom || std::max(std::abs(top), std::abs(bottom)) < 90) return y;
  return line + (latitude_of(y) - top) / (bottom - top);
}

// The first and last rows may be cut short by a pole.
Parallel Ruler::parallel_at(double y) const {
  const double line = std::floor(y);
  const double latitude = spacing_ != RowSpacing::even ? latitude_of(y)
                                                       : (1 - (y - line)) * latitude_of(line) +
                                                             (y - line) * latitude_of(line + 1);
  const double sine = sine_of(latitude);
  const double e2 = squared_eccentricity(*grid_);
  const double normal_m = grid_->radius_m / std::sqrt(1 - e2 * sine * sine);
  return {normal_m * cosine_of(latitude), normal_m * (1 - e2) * sine};
}

Parallel Ruler::parallel_of(int64_t row) const {
  return remembered(parallels_, row, [&] { return parallel_at(static_cast<double>(row) + 0.5); });
}

Ruler::Rows Ruler::between(const Parallel& a, const Parallel& b) {
  const double out = a.radius_m - b.radius_m;
  const double up = a.height_m - b.height_m;
  return {out * out + up * up, a.radius_m * b.radius_m, a, b};
}

Ruler::Rows Ruler::between(double y, double other_y) const {
  if (grid_ != nullptr) return between(parallel_at(y), parallel_at(other_y));
  const double down = (y - other_y) * height_;
  return {down * down};
}

void Ruler::between_rows(int64_t first_row, double other_y, std::span<Rows> rows) const {
  if (is_flat()) {
    for (Rows& each : rows) each = between(static_cast<double>(first_row++) + 0.5, other_y);
    return;
  }
  // The centres of small patches repeat. This mixes the bits, and no two keys become one.
  const auto bits = std::bit_cast<uint64_t>(other_y);
  const auto key = static_cast<int64_t>(bits ^ bits >> 22 ^ bits >> 33 ^ bits >> 44);
  const auto compute = [&] { return parallel_at(other_y); };
  const Parallel other = key < 0 ? compute() : remembered(other_parallels_, key, compute);
  for (Rows& each : rows) each = between(parallel_of(first_row++), other);
}

double Ruler::curved_along(double cols) const {
  double half_deg = std::abs(cols) * grid_->col_step_deg / 2;
  if (half_deg > 180) half_deg = std::fmod(half_deg, 180);
  const double sine = sine_of(std::min(half_deg, 180 - half_deg));
  return 4 * sine * sine;
}

[[gnu::always_inline]] inline double Ruler::remembered_along(double cols) const {
  const auto whole = static_cast<int64_t>(cols);
  if (static_cast<double>(whole) != cols) return along(cols);
  return remembered(alongs_, whole, [&] { return along(cols); });
}

// A squared distance and the square of its chord through the ellipsoid differ by less than this
// share of either. On a sphere they differ only by rounding, which must not hide a tie.
double Ruler::slack(double squared) const {
  return 1e-12 + grid_->flattening * squared * per_mean_radius2_;
}

double Ruler::curved(const Parallel& a, const Parallel& b, double cols, double of_interest) const {
  const Rows rows = between(a, b);
  const double chord2 = rows.across + rows.scale * remembered_along(cols);

  // An arc of curvature k is longer than its chord c by about c³k²/24. The ellipsoid's curvature
  // depends on the latitude and the direction, and the sphere's does not.
  const double up = a.height_m - b.height_m;
  const double height = (a.height_m + b.height_m) / 2;
  const double bend = (chord2 + 2 * second_eccentricity2_ * up * up) * per_equator_radius2_ *
                      (1 - second_eccentricity2_ * height * height * per_equator_radius2_);
  const double near = chord2 * (1 + (bend - chord2 * per_mean_radius2_) * (1.0 / 12));

  // That serves up to an eighth of the radius, 800 km. The geodesic then takes over gradually, so
  // that the distance has no step.
  const double far_share = std::min(64 * chord2 * per_mean_radius2_ - 1, 1.0);
  if (far_share <= 0) return near;
  if (const double least = chord2 * (1 - slack(chord2)); least > of_interest) return least;
  const double metres = geodesic_m(*grid_, a, b, std::min(cols * grid_->col_step_deg, 180.0));
  const double far = squared_of(metres) / generous;
  return far + (1 - far_share) * (near - far);
}

// A parallel is shortest at an end of the rows.
[[gnu::flatten]] double Ruler::least_curved(int64_t row, int64_t first_row, int64_t last_row,
                                            double cols) const {
  const Parallel own = parallel_of(row);
  const double radius_m = std::min(parallel_of(first_row).radius_m, parallel_of(last_row).radius_m);
  const double chord2 = between(own, parallel_of(std::clamp(row, first_row, last_row))).across +
                        own.radius_m * radius_m * remembered_along(cols);
  return chord2 * (1 - slack(chord2));
}

// No cell between two rows is nearer than either of them, less the way along the meridian to it.
bool Ruler::are_all_further(int64_t row, int64_t first_row, int64_t last_row, double cols,
                            double squared) const {
  if (is_flat() || squared == infinity || 64 * squared * per_mean_radius2_ < 2) return false;
  const double apart_deg = std::min(cols * grid_->col_step_deg, 180.0);
  const auto metres_to = [&](int64_t other_row) {
    return geodesic_m(*grid_, parallel_of(row), parallel_of(other_row), apart_deg);
  };
  const double to_first = metres_to(first_row);
  const double to_last = last_row == first_row ? to_first : metres_to(last_row);
  const double span_deg = spacing_ == RowSpacing::even
                              ? degrees_between(first_row, last_row)
                              : std::abs(latitude_of(static_cast<double>(first_row) + 0.5) -
                                         latitude_of(static_cast<double>(last_row) + 0.5));
  const double span_m = span_deg * radians_per_degree * grid_->radius_m / (1 - grid_->flattening);
  const double least_m = (to_first + to_last - span_m) / 2 * (1 - 1e-6);
  return least_m > 0 && squared_of(least_m) / generous > squared;
}

bool Ruler::are_within(const Rows& rows, double cols, double squared) const {
  const double straight = rows.across + rows.scale * along(cols);
  if (is_flat()) return straight <= squared;
  return straight * (1 + slack(straight)) <= squared ||
         curved(rows.from, rows.to, std::abs(cols), squared) <= squared;
}

double Ruler::curved_height_in_cols(int64_t row) const {
  return remembered(heights_, row, [&] {
    const Rows rows = between(parallel_of(row), parallel_of(row > 0 ? row - 1 : 1));
    return rows.across / (rows.scale * remembered_along(1));
  });
}

// Where the gap is small beside the parallel's radius the ground is nearly flat, and the other
// cell is at most 1.51 gaps away.
Shape Ruler::sight(int64_t row, int64_t gap_cols) const {
  if (is_flat()) {
    const double sight = 1.6 * static_cast<double>(gap_cols) * width_;
    return {whole_cells(1 + sight / width_), whole_cells(1 + sight / height_)};
  }
  const double radius_m = parallel_of(row).radius_m;
  const double col_step = grid_->col_step_deg * radians_per_degree;
  const double degree_m = radians_per_degree * grid_->radius_m;
  const double gap_m = static_cast<double>(gap_cols) * col_step * radius_m;
  if (4 * gap_m > radius_m) return {max_side_cells, max_side_cells};
  const double sight_m = 1.6 * gap_m;
  return {
      whole_cells(1 + sight_m / ((radius_m - sight_m) * col_step)),
      1 + rows_within({0, row, 1, 1}, sight_m / (degree_m * (1 - squared_eccentricity(*grid_))))};
}

double Ruler::mean_diameter_m() const {
  return 2 * mean_radius_m(*grid_);
}

double Ruler::arc(double chord_m) const {
  const double diameter_m = mean_diameter_m();
  return diameter_m * arcsine_of(chord_m / diameter_m);
}

double Ruler::squared_of(double metres) const {
  double length = metres / unit_m_;
  if (grid_ != nullptr) {
    const double diameter_m = mean_diameter_m();
    length = diameter_m * sine_of(std::min(90.0, metres / diameter_m / radians_per_degree));
  }
  return length * length * generous;
}

// A meridian bends most at the equator.
int64_t Ruler::rows_in_reach(const Rect& box, double squared) const {
  const double length = std::sqrt(longest_straight(squared));
  if (is_flat()) return whole_cells(length / height_);
  const double diameter_m = 2 * grid_->radius_m * (1 - squared_eccentricity(*grid_));
  if (length * generous >= diameter_m) return max_side_cells;
  return 1 + rows_within(box, 2 * arcsine_of(length / diameter_m) / radians_per_degree);
}

Rect Ruler::reach(const Rect& box, double squared) const {
  const double length = std::sqrt(longest_straight(squared));
  const int64_t rows = rows_in_reach(box, squared);
  const auto grown_by = [&](int64_t cols) {
    return Rect{box.col - cols, box.row - rows, box.cols + 2 * cols, box.rows + 2 * rows};
  };
  if (is_flat()) {
    // Those who look a turn away round it to whole columns.
    const int64_t spare_cols = turn_cols_ == std::round(turn_cols_) ? 0 : 1;
    return grown_by(whole_cells(length / width_) + spare_cols);
  }

  // A parallel is shortest nearest to a pole.
  const double diameter_m =
      2 * std::min(parallel_of(std::max<int64_t>(0, box.row - rows)).radius_m,
                   parallel_of(std::min(map_rows_, box.end_row() + rows) - 1).radius_m);
  if (length * generous >= diameter_m) return grown_by(max_side_cells);
  return grown_by(1 + whole_cells(2 * arcsine_of(length / diameter_m) / radians_per_degree /
                                  grid_->col_step_deg));
}

}  // namespace patchcensus
