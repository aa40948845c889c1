// A unit of length that a file states for its coordinates, and that is not the unit of its CRS.
//
// A netCDF file may have coordinates in kilometres and a CRS in metres. GDAL copies that unit into
// every file that it makes from it, as the item x#units, even if it reprojects the map. The copy's
// numbers may then be in either unit, and its areas differ by a million.
#pragma once

#include <ogr_srs_api.h>
#include <optional>
#include <string>

#include "base/result.h"
#include "grid/geotransform.h"
#include "grid/rect.h"
#include "raster/crs/coordinates.h"

namespace patchcensus {

struct UnitDoubt {
  double stated_m = 1;
  double of_crs_m = 1;
  Shape shape;
  Geotransform transform{};
};

// 1 unless the CRS is projected or local. It may be null.
[[nodiscard]] double unit_of_crs_m(OGRSpatialReferenceH crs);

// Feet and survey feet count as the same.
[[nodiscard]] bool is_same_length(double one_m, double other_m);

// Nothing if the two agree, or if the stated unit would put the map off the Earth or is in place of
// degrees. Then it must be left over from before the map was reprojected.
[[nodiscard]] std::optional<UnitDoubt> doubt_about(const AxisUnit& unit, OGRSpatialReferenceH crs,
                                                   Shape shape, const Geotransform& transform);

// Gives a command for each of the two readings of the file at `path`.
[[nodiscard]] Error refusal_of(const UnitDoubt& doubt, const std::string& path);

// For gdal_translate -a_ullr. Empty if the map is rotated.
[[nodiscard]] std::string corners_of(Shape shape, const Geotransform& transform);

}  // namespace patchcensus
