// Everything about a map except its cells.
#pragma once

#include <array>
#include <cmath>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "grid/cell_size.h"
#include "grid/cells.h"
#include "grid/geotransform.h"
#include "grid/ground_circle.h"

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

// The values that an import's source held. There are none if it kept no record, as up to 0.4.0.
struct SourceValues {
  std::vector<double> values;  // Ascending. They are codes, unless this is a range.
  bool is_range = false;       // Then it may have held anything from the first to the last.

  bool operator==(const SourceValues&) const = default;
};

// What an import did to the codes of its source. Versions up to 0.3.0 kept no such record.
struct Recoding {
  std::string rules;           // Of its reclass or groups, as parse_reclass reads them.
  std::vector<Code> left_out;  // Its legend's codes for no-data.
  SourceValues source;         // Only beside rules.

  bool operator==(const Recoding&) const = default;
};

inline constexpr size_t max_recoding_bytes = 2 << 20;  // Enough for a rule for every code.

// A projected map that seems to go round the Earth more often than this is in the wrong units.
inline constexpr double max_projected_turns = 8;

struct MapInfo {
  Shape shape;
  CellSize cell;
  Geotransform transform{0, 1, 0, 0, 0, 1};
  std::string crs_wkt;  // Empty if the raster has none.
  Legend legend;
  std::vector<std::string> warnings;     // Sentences that every result from this map repeats.
  std::shared_ptr<const Ground> ground;  // Of a longitude/latitude or cylindrical map.
  bool wraps = false;  // Whether it spans 360 degrees, so that its last column touches its first.
  NoDataRule nodata;
  bool has_wide_values = false;  // Whether it is read from files with more than a byte for a cell.
  Recoding recoding;
  // Before any reclass: those of a file's sample, or all of an import's. They are never stored
  // here.
  std::vector<Code> sampled_classes;

  // The columns of one turn round the Earth, on a map in a cylindrical projection that is over half
  // a turn wide, but not exactly one. Zero on any other map.
  double turn_cols = 0;

  // Whether it is projected and yet has a ground. `cell` then keeps its sides on the map too.
  bool is_cylindrical = false;

  // Of any other projected map, once PROJ has been asked. If that spoils any sizes, `scales` tell
  // where. They are never stored.
  std::optional<Distortion> distortion;
  std::vector<LocalScale> scales;

  // Takes the sizes of the cells from `grid`, if it can be measured.
  bool lay_on(const LonLatGrid& grid) {
    ground = Ground::create(grid, shape);
    if (!ground) return false;
    cell = {.known = false, .ground = ground->units()};
    wraps = std::abs(360 / grid.col_step_deg - static_cast<double>(shape.cols)) < 0.5;
    return true;
  }

  // Likewise, for a projected map whose way round the Earth has been set.
  bool lay_on_cylinder(const LonLatGrid& grid, RowSpacing spacing) {
    ground = Ground::create(grid, shape, spacing);
    if (!ground) return false;
    cell = {cell.width_m, cell.height_m, /*known=*/false, ground->units()};
    is_cylindrical = true;
    return true;
  }

  void set_distortion(const Distortion& found) {
    distortion = found;
    cell.spoiled = found.spoils();
  }

  // The size of a cell by the map's own coordinates, if those are lengths.
  [[nodiscard]] CellSize cell_on_the_map() const {
    return is_cylindrical || cell.known ? CellSize{cell.width_m, cell.height_m} : cell;
  }

  [[nodiscard]] Rect rect() const { return {0, 0, shape.cols, shape.rows}; }

  // The centre of a cell as {x, y}, in the map's own coordinates.
  [[nodiscard]] std::array<double, 2> centre_of(int64_t col, int64_t row) const {
    return transformed(transform, static_cast<double>(col) + 0.5, static_cast<double>(row) + 0.5);
  }
};

// Requires: the map gives metres, and outlives the circle.
[[nodiscard]] inline GroundCircle circle_on(const MapInfo& map, double radius_m) {
  return {radius_m, map.cell.width_m, map.cell.height_m, map.ground.get()};
}

}  // namespace patchcensus
