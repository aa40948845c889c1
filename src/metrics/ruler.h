// Distances between the centres of cells.
//
// They are kept squared, in the ruler's own unit. On square cells that makes them whole numbers, so
// ties are true ties. On a longitude/latitude map they are chords through the ellipsoid, and become
// arcs only when they are reported. As in grid/ground.h, every processor rounds them alike.
#pragma once

#include <limits>
#include <vector>

#include "grid/map_info.h"

namespace patchcensus {

// For one thread.
class Ruler {
 public:
  // `cell` is the map's, or as SizeMetrics has it. Requires: `map` outlives the ruler.
  Ruler(const MapInfo& map, const CellSize& cell);

  // The squared distance between points of two rows is `across` + `scale` * along(cols).
  struct Rows {
    double across = 0;
    double scale = 1;
  };
  [[nodiscard]] Rows between(double y, double other_y) const;
  [[nodiscard]] double along(double cols) const;

  // In columns. `along` shrinks again beyond this.
  [[nodiscard]] double half_a_turn() const {
    return grid_ == nullptr ? std::numeric_limits<double>::infinity() : 180 / grid_->col_step_deg;
  }

  // Between two cells that are `cols` apart.
  [[nodiscard]] double squared(int64_t row, int64_t other_row, int64_t cols) const {
    return grid_ == nullptr ? flat(row - other_row, cols) : chord(row, other_row, cols);
  }

  // What the search for a nearest neighbour compares. It grows whenever the rectangle that has the
  // two cells at its corners does, which lets that search forget all but the outermost cells.
  //
  // A chord lacks that property, since moving towards a pole can shorten it. So this is the longer
  // of the rectangle's diagonal and its sides. That is the chord itself, unless the cells are
  // kilometres apart on nearly the same parallel. It is never less than the chord.
  [[nodiscard]] double rank(int64_t row, int64_t other_row, int64_t cols) const {
    return grid_ == nullptr ? flat(row - other_row, cols) : span(row, other_row, cols);
  }

  [[nodiscard]] bool is_flat() const { return grid_ == nullptr; }

  // A rectangle that holds every cell within that distance of `box`. It may leave the map.
  [[nodiscard]] Rect reach(const Rect& box, double squared) const;

  // In the ruler's unit.
  [[nodiscard]] double length(double squared) const {
    return grid_ == nullptr ? std::sqrt(squared) : arc(std::sqrt(squared));
  }
  [[nodiscard]] double unit_m() const { return unit_m_; }
  [[nodiscard]] double metres(double squared) const { return length(squared) * unit_m_; }

  // It is a little generous, so that a cell at exactly that distance is within it.
  [[nodiscard]] double squared_of(double metres) const;

 private:
  struct Parallel {
    double radius_m = 0;
    double height_m = 0;  // Above the plane of the equator.
  };
  template <class Value>
  using Memo = std::vector<std::pair<int64_t, Value>>;

  [[nodiscard]] double flat(int64_t rows, int64_t cols) const {
    const double y = static_cast<double>(rows) * height_;
    const double x = static_cast<double>(cols) * width_;
    return x * x + y * y;
  }
  [[nodiscard]] static Rows between(const Parallel& a, const Parallel& b);
  [[nodiscard]] Parallel parallel_at(double y) const;
  [[nodiscard]] Parallel parallel_of(int64_t row) const;
  [[nodiscard]] double along_cells(int64_t cols) const;
  [[nodiscard]] double chord(int64_t row, int64_t other_row, int64_t cols) const;
  [[nodiscard]] double span(int64_t row, int64_t other_row, int64_t cols) const;
  [[nodiscard]] double arc(double chord_m) const;

  const LonLatGrid* grid_;  // Null on a projected map.
  int64_t map_rows_;
  double unit_m_;
  double width_;  // These two are a projected cell's, in that unit.
  double height_;
  mutable Memo<Parallel> parallels_;
  mutable Memo<double> alongs_;
};

}  // namespace patchcensus
