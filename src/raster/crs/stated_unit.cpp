#include "raster/crs/stated_unit.h"

#include <cmath>

#include "raster/advice.h"
#include "raster/crs/measure_cells.h"
#include "raster/gdal.h"

namespace patchcensus {
namespace {

// Eastings that begin with the number of their zone come close to this.
constexpr double farthest_coordinate_m = 7e7;

}  // namespace

double unit_of_crs_m(OGRSpatialReferenceH crs) {
  return crs == nullptr || is_geographic(crs) ? 1 : GDAL(OSRGetLinearUnits)(crs, nullptr);
}

bool is_same_length(double one_m, double other_m) {
  return std::abs(one_m / other_m - 1) < 1e-5;
}

std::optional<UnitDoubt> doubt_about(const AxisUnit& unit, OGRSpatialReferenceH crs, Shape shape,
                                     const Geotransform& transform) {
  if (!unit.metres || is_geographic(crs) || is_same_length(*unit.metres, unit_of_crs_m(crs))) {
    return std::nullopt;
  }
  const auto [x, y] = transformed(transform, static_cast<double>(shape.cols) / 2,
                                  static_cast<double>(shape.rows) / 2);
  if (std::hypot(x, y) * *unit.metres > farthest_coordinate_m) return std::nullopt;
  return UnitDoubt{*unit.metres, unit_of_crs_m(crs), shape, transform};
}

Error refusal_of(const UnitDoubt& doubt, const std::string& path) {
  const double width = std::hypot(doubt.transform[1], doubt.transform[4]);
  Geotransform converted = doubt.transform;
  for (double& term : converted) term *= doubt.stated_m / doubt.of_crs_m;
  const std::string corners = corners_of(doubt.shape, converted);
  return {Problem::bad_input,
          fmt::format("The unit that {} states for its coordinates (x#units) is not that of its "
                      "CRS; if its cells are {:g} m wide, say so with: {} ; if they are {:g} m "
                      "wide, {}",
                      path, width * doubt.of_crs_m, declare_unit_command(path, doubt.of_crs_m),
                      width * doubt.stated_m,
                      corners.empty()
                          ? "give it a CRS in that unit."
                          : "with: " + declare_unit_command(path, doubt.of_crs_m, corners))};
}

std::string corners_of(Shape shape, const Geotransform& transform) {
  if (transform[2] != 0 || transform[4] != 0) return {};
  const auto [x, y] =
      transformed(transform, static_cast<double>(shape.cols), static_cast<double>(shape.rows));
  return fmt::format("{} {} {} {}", transform[0], transform[3], x, y);
}

}  // namespace patchcensus
