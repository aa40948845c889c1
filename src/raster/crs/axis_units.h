// What can be told about the units of a raster's coordinates, other than from its CRS.
#pragma once

#include <optional>

#include "grid/map_info.h"
#include "raster/gdal.h"

namespace patchcensus {

// From the `units` attributes of the CF conventions, which netCDF files and xarray use.
struct AxisUnits {
  std::optional<double> metres;  // In one unit, if the unit is a length.
  bool angular = false;          // Degrees or radians of any kind, such as about a rotated pole.
  bool lon_lat = false;          // The columns are longitudes and the rows are latitudes.
  bool transposed = false;       // The columns are latitudes and the rows are longitudes.
};

[[nodiscard]] AxisUnits read_axis_units(GDALDatasetH dataset);

// Whether a raster without a geotransform is, or may be, located in some other way: by control
// points, or by arrays of coordinates.
[[nodiscard]] bool has_other_coordinates(GDALDatasetH dataset);

// Whether the map's extent and cell size would make sense as longitudes and latitudes.
[[nodiscard]] bool looks_like_degrees(const MapInfo& map);

}  // namespace patchcensus
