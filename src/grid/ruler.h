// Distances between the centres of cells: the one definition that enn, prox, simi, connect, links,
// buffers and circles on the ground share.
//
// They are kept squared, in the ruler's own unit. On a projected map they are sums of whole numbers
// as far as the cells allow, so ties are true ties. In a cylindrical projection's own units
// they go the short way round the Earth too.
//
// On a map that has a ground the distance is the geodesic, to a part in ten million. It goes the
// short way round, across the antimeridian or a pole, whether or not the map's edges meet. It is
// kept as the chord of an equally long arc on a sphere, which is nearly the chord through the
// ellipsoid and so is cheap to find. As in grid/ground.h, every processor rounds it alike.
#pragma once

#include <limits>
#include <span>
#include <vector>

#include "grid/geodesic.h"
#include "grid/map_info.h"

namespace patchcensus {

// The columns of one turn round the Earth. Infinite on a projected map that has no way round.
[[nodiscard]] double turn_cols_of(const MapInfo& map);

// For one thread.
class Ruler {
 public:
  // `cell` is the map's, or as SizeMetrics has it. Requires: `map` outlives the ruler.
  Ruler(const MapInfo& map, const CellSize& cell);
  // That of any map with this ground, which must outlive it.
  explicit Ruler(const Ground& ground);

  [[nodiscard]] bool is_flat() const { return grid_ == nullptr; }

  [[nodiscard]] double turn_cols() const { return turn_cols_; }
  [[nodiscard]] int64_t rounded_turn_cols() const { return rounded_turn_cols_; }

  // Of cells whose columns differ by `least` to `most`, how far apart the nearest are, the short
  // way round. The distances below take that, and grow with it.
  [[nodiscard]] double cols_apart(int64_t least, int64_t most) const {
    if (2 * most < rounded_turn_cols_) return static_cast<double>(least);
    return cols_apart_round_the_earth(least, most);
  }

  // The whole turns, first and last, that are nearest to a step of `least` to `most` columns east.
  [[nodiscard]] std::pair<int64_t, int64_t> turns_near(int64_t least, int64_t most) const;

  // To the nearest column.
  [[nodiscard]] int64_t cols_of_turns(int64_t turns) const {
    return turns == 0 ? 0 : std::llround(static_cast<double>(turns) * turn_cols_);
  }

  // If the distance is over `of_interest`, the answer may be a quick one that lies between the two.
  [[nodiscard]] double squared(int64_t row, int64_t other_row, double cols,
                               double of_interest = infinity) const {
    return is_flat() ? flat(row - other_row, cols)
                     : curved(parallel_of(row), parallel_of(other_row), cols, of_interest);
  }

  // At most the distance from a cell of `row` to any of these rows, at least `cols` apart.
  [[nodiscard]] double least_squared(int64_t row, int64_t first_row, int64_t last_row,
                                     double cols) const {
    return is_flat() ? flat(row - std::clamp(row, first_row, last_row), cols)
                     : least_curved(row, first_row, last_row, cols);
  }

  // Whether all those cells are surely further off than `squared`. Over thousands of kilometres
  // least_squared is a hundredth short, which along a parallel lets half the world through. This is
  // slower, but exact for one row.
  [[nodiscard]] bool are_all_further(int64_t row, int64_t first_row, int64_t last_row, double cols,
                                     double squared) const;

  // A rectangle that holds every cell within that distance of `box`. It may leave the map, and then
  // also stands for the cells that lie a turn away.
  [[nodiscard]] Rect reach(const Rect& box, double squared) const;

  // The most rows that any cell within that distance of `box` can lie above or below it.
  [[nodiscard]] int64_t rows_in_reach(const Rect& box, double squared) const;

  // How many columns and rows from a cell of `row` its nearest neighbour outside a rectangle can
  // be, if the next cell in its row is this far off on that side. See measuring/hidden_runs.h.
  [[nodiscard]] Shape sight(int64_t row, int64_t gap_cols) const;

  // The square of a cell's height over its width, near enough where the ground is nearly flat.
  [[nodiscard]] double squared_height_in_cols(int64_t row) const {
    return is_flat() ? squared_height_in_cols_ : curved_height_in_cols(row);
  }

  // In the ruler's unit.
  [[nodiscard]] double length(double squared) const {
    return is_flat() ? std::sqrt(squared) : arc(std::sqrt(squared));
  }
  [[nodiscard]] double mean_diameter_m() const;  // Of the sphere on which a chord becomes an arc.
  [[nodiscard]] double unit_m() const { return unit_m_; }
  [[nodiscard]] double metres(double squared) const { return length(squared) * unit_m_; }

  // It is a little generous, so that a cell at exactly that distance is within it.
  [[nodiscard]] double squared_of(double metres) const;

  // For points anywhere in a cell. The square of the straight line between points of two rows is
  // `across` + `scale` * along(cols).
  struct Rows {
    double across = 0;
    double scale = 1;
    Parallel from;  // These two on a longitude/latitude map.
    Parallel to;
  };
  [[nodiscard]] Rows between(double y, double other_y) const;

  // The same from the centres of the rows from `first_row` on.
  void between_rows(int64_t first_row, double other_y, std::span<Rows> rows) const;

  // The `y` of the above for a place that the map's geotransform puts at `y`. They differ in a row
  // that a pole cuts short.
  [[nodiscard]] double y_of_place(double y) const;

  [[nodiscard]] double along(double cols) const {
    return is_flat() ? (cols * width_) * (cols * width_) : curved_along(cols);
  }
  [[nodiscard]] bool are_within(const Rows& rows, double cols, double squared) const;

  // No two points within that distance have a longer straight line between them, squared.
  [[nodiscard]] double longest_straight(double squared) const {
    return is_flat() || squared == infinity ? squared : squared * (1 + slack(squared));
  }

 private:
  static constexpr double infinity = std::numeric_limits<double>::infinity();

  template <class Value>
  using Memo = std::vector<std::pair<int64_t, Value>>;

  [[nodiscard]] double flat(int64_t rows, double cols) const {
    const double y = static_cast<double>(rows) * whole_sides_[1];
    const double x = cols * whole_sides_[0];
    return (x * x + y * y) * per_whole_square_;
  }
  [[nodiscard]] double cols_apart_round_the_earth(int64_t least, int64_t most) const;
  [[nodiscard]] static Rows between(const Parallel& a, const Parallel& b);
  [[nodiscard]] double latitude_of(double line) const;
  [[nodiscard]] double remembered_latitude(int64_t line) const;
  [[nodiscard]] double degrees_between(int64_t line, int64_t other_line) const;
  [[nodiscard]] int64_t rows_within(const Rect& box, double degrees) const;
  [[nodiscard]] Parallel parallel_at(double y) const;
  [[nodiscard]] Parallel parallel_of(int64_t row) const;
  [[nodiscard]] double curved_height_in_cols(int64_t row) const;
  [[nodiscard]] double curved_along(double cols) const;
  [[nodiscard]] double remembered_along(double cols) const;
  [[nodiscard]] double curved(const Parallel& a, const Parallel& b, double cols,
                              double of_interest) const;
  [[nodiscard]] double least_curved(int64_t row, int64_t first_row, int64_t last_row,
                                    double cols) const;
  [[nodiscard]] double slack(double squared) const;
  [[nodiscard]] double arc(double chord_m) const;

  const LonLatGrid* grid_;  // Null on a plane.
  RowSpacing spacing_;
  int64_t map_rows_;
  double turn_cols_;
  int64_t rounded_turn_cols_;
  double unit_m_;

  // A projected cell's sides in that unit, and again as whole numbers in the same ratio.
  double width_;
  double height_;
  std::array<double, 2> whole_sides_;
  double per_whole_square_;
  double squared_height_in_cols_ = flat(1, 0) / flat(0, 1);

  double per_mean_radius2_ = 0;  // One over the square of each.
  double per_equator_radius2_ = 0;
  double second_eccentricity2_ = 0;

  mutable Memo<Parallel> parallels_;
  mutable Memo<Parallel> other_parallels_;  // By the bits of their y.
  mutable Memo<double> heights_;
  mutable Memo<double> alongs_;
  mutable Memo<double> latitudes_;
};

}  // namespace patchcensus
