// The true sizes of the cells of a longitude/latitude or cylindrical map, as integers.
//
//        /--\        A cell's area and height depend only on its row, and the width of a level face
//       /    \       only on its line. Each is rounded once, to a unit that the map fixes, and from
//      /------\      then on only integers are added. So no tiling can show.
//
// They are computed with the four basic operations and square roots alone, which every processor
// rounds alike. docs/guide/lon-lat.md has the formulas.
#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <vector>

#include "base/wide.h"
#include "grid/cylinder.h"
#include "grid/rect.h"

namespace patchcensus {

// A grid whose rows follow parallels. Unless their RowSpacing is even, `top_deg` and
// `row_step_deg` are no latitudes, but the `y_deg` of latitude_on_cylinder.
struct LonLatGrid {
  double radius_m = 0;  // At the equator.
  double flattening = 0;
  double top_deg = 0;       // The latitude of line 0, which is the outer side of row 0.
  double row_step_deg = 0;  // Negative where north is up.
  double col_step_deg = 0;
};

// The areas of so many cells, or the lengths of all their faces, add up to less than 2^63. So the
// work on one tile needs no wider numbers. A whole map's add up to less than 2^94.
inline constexpr int64_t most_narrow_cells = 1 << 24;

// Fine enough to give the smallest cell and its shorter side 28 bits, if those limits allow.
struct GroundUnits {
  double area_m2 = 0;
  double length_m = 0;
  double most_length_per_area = 0;  // Of any patch, in these units.
};

// Rows are weighed when first asked for, from any thread, as a global map has millions. A process
// keeps a few million weighed rows for all its maps together, and weighs any others again.
class Ground {
 public:
  // Null unless the grid makes sense, and each of its rows lies at least partly between the poles.
  [[nodiscard]] static std::shared_ptr<const Ground> create(const LonLatGrid& grid, Shape shape,
                                                            RowSpacing spacing = RowSpacing::even);

  Ground(const Ground&) = delete;
  Ground& operator=(const Ground&) = delete;
  ~Ground();

  [[nodiscard]] const LonLatGrid& grid() const { return grid_; }
  [[nodiscard]] RowSpacing spacing() const { return spacing_; }
  [[nodiscard]] int64_t rows() const { return rows_; }
  [[nodiscard]] const GroundUnits& units() const { return units_; }

  // Of one cell.
  [[nodiscard]] uint64_t area(int64_t row) const { return static_cast<uint64_t>(area(row, 1)); }
  [[nodiscard]] uint64_t height(int64_t row) const { return static_cast<uint64_t>(height(row, 1)); }
  // Of a column of cells, one wide, that starts in `row`.
  [[nodiscard]] Uint128 area(int64_t row, int64_t rows) const {
    return sum_over(row, rows, &Line::area_above);
  }
  [[nodiscard]] Uint128 height(int64_t row, int64_t rows) const {
    return sum_over(row, rows, &Line::height_above);
  }
  // Of one face between the rows `line` - 1 and `line`.
  [[nodiscard]] uint64_t width(int64_t line) const { return band_of(line)[line % band_rows].width; }
  // Of a straight stretch of faces: down from line `row` if upright, or else along it.
  [[nodiscard]] Uint128 length(int64_t row, uint64_t faces, bool upright) const {
    return upright ? height(row, static_cast<int64_t>(faces)) : Uint128{faces} * width(row);
  }

 private:
  static constexpr int64_t band_rows = 1024;
  struct Line {
    uint64_t width = 0;
    uint64_t area_above = 0;  // Within its band.
    uint64_t height_above = 0;
  };
  using Lines = std::array<Line, band_rows + 1>;
  struct Band {
    std::once_flag weighed;
    std::unique_ptr<Lines> lines;  // Null if there was no room to keep them.
    Line end;                      // The last of them, so that a whole band needs no others.
  };

  Ground(const LonLatGrid& grid, Shape shape, RowSpacing spacing);
  void weigh(int64_t band, Lines& lines) const;
  [[nodiscard]] const Lines& weighed_by_this_thread(int64_t band) const;
  [[nodiscard]] const Band& weighed_band(int64_t band) const;
  // Valid until this thread asks any Ground for another.
  [[nodiscard]] const Line* band_of(int64_t line) const;
  [[nodiscard]] Uint128 sum_over(int64_t row, int64_t rows, uint64_t Line::* field) const;

  uint64_t id_;  // Unlike its address, it is never used again.
  LonLatGrid grid_;
  RowSpacing spacing_;
  int64_t rows_;
  GroundUnits units_;
  mutable std::vector<Band> bands_;
};

}  // namespace patchcensus
