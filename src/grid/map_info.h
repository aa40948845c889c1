// Everything about a map except its cells.
#pragma once

#include <array>
#include <cmath>
#include <map>
#include <string>
#include <vector>

#include "grid/cell_size.h"
#include "grid/cells.h"
#include "grid/geotransform.h"

namespace patchcensus {

struct ClassStyle {
  std::string name;    // Empty if the raster gives none.
  std::string colour;  // "#rrggbb", or empty.
};

using Legend = std::map<Code, ClassStyle>;

// Which cells of the source were taken as no-data, besides those that hold NaN or lie in a gap.
struct NoDataRule {
  std::vector<double> values;
  bool has_mask = false;
  bool is_stated = false;  // By the user, in place of the file's own.

  bool operator==(const NoDataRule&) const = default;
};

// A projected map that seems to go round the Earth more often than this is in the wrong units.
inline constexpr double max_projected_turns = 8;

struct MapInfo {
  Shape shape;
  CellSize cell;
  Geotransform transform{0, 1, 0, 0, 0, 1};
  std::string crs_wkt;  // Empty if the raster has none.
  Legend legend;
  std::vector<std::string> warnings;     // Sentences that every result from this map repeats.
  std::shared_ptr<const Ground> ground;  // Of a longitude/latitude map.
  bool wraps = false;  // Whether it spans 360 degrees, so that its last column touches its first.
  NoDataRule nodata;
  bool has_wide_values = false;  // Whether it is read from files with more than a byte for a cell.

  // The columns of one turn round the Earth, on a map in a cylindrical projection that is over half
  // a turn wide, but not exactly one. Zero on any other map.
  double turn_cols = 0;

  // Takes the sizes of the cells from `grid`, if it can be measured.
  bool lay_on(const LonLatGrid& grid) {
    ground = Ground::create(grid, shape);
    if (!ground) return false;
    cell = {.known = false, .ground = ground->units()};
    wraps = std::abs(360 / grid.col_step_deg - static_cast<double>(shape.cols)) < 0.5;
    return true;
  }

  [[nodiscard]] Rect rect() const { return {0, 0, shape.cols, shape.rows}; }

  // The centre of a cell as {x, y}, in the map's own coordinates.
  [[nodiscard]] std::array<double, 2> centre_of(int64_t col, int64_t row) const {
    return transformed(transform, static_cast<double>(col) + 0.5, static_cast<double>(row) + 0.5);
  }
};

}  // namespace patchcensus
