// The coordinates of a labelled array, as netCDF, Zarr and xarray keep them by the CF conventions.
//
// Such an array often carries a geotransform too. Nothing updates that when the array is sliced,
// sorted or transposed, so the coordinates decide where it lies.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "grid/geotransform.h"

namespace patchcensus {

// What the `units` attribute of a coordinate means. All is empty if there is none.
struct AxisUnit {
  std::string name;
  std::optional<double> metres;  // In one unit, if the unit is a length.
  bool is_angle = false;         // Degrees or radians of any kind, such as about a rotated pole.

  [[nodiscard]] static AxisUnit named(const std::string& name);
};

struct Coordinate {
  std::string name;
  std::string standard_name;  // These three are attributes, and may be empty.
  std::string axis;
  std::string units;

  // Its values at the centres of the cells of the first row, of the first column, and of the last
  // cell. A line along which it does not vary has one value. A bare dimension has none at all.
  std::vector<double> across;
  std::vector<double> down;
  double last = 0;
  bool is_float32 = false;
  bool has_stored_cell_size = false;  // The array is known to be no more than a slice of a file.
  bool is_of_bands = false;  // It is a further dimension, along which the raster's bands lie.

  [[nodiscard]] bool has_values() const { return !across.empty() && !down.empty(); }
};

// Whether it only numbers the rows or the columns from 0. Requires: it has values.
[[nodiscard]] bool is_an_index(const Coordinate& coordinate);

// The first is that of the dimension along a row, and the second that of the dimension down a
// column. Any others follow, such as the two-dimensional ones of a rotated grid.
using Coordinates = std::vector<Coordinate>;

// Whether the array is stored as (x, y), so that each of its rows is a column of the map.
[[nodiscard]] bool is_transposed(const Coordinates& coordinates);

struct CoordinateGrid {
  Geotransform transform{};  // In `unit`, and of the array once it has been transposed to (y, x).
  AxisUnit unit;
  bool is_lon_lat = false;  // By the coordinates' names or units.
};

// Nothing if the coordinates give no positions. Refuses those that are not evenly spaced. `stored`
// has less rounding error, so each of its terms is used where the coordinates agree with it.
[[nodiscard]] Result<std::optional<CoordinateGrid>> fit_grid(
    Coordinates coordinates, const std::optional<Geotransform>& stored);

}  // namespace patchcensus
