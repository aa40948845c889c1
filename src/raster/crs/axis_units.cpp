#include "raster/crs/axis_units.h"

#include <cpl_string.h>
#include <cmath>
#include <set>

namespace patchcensus {
namespace {

struct UnitNames {
  std::string x;
  std::string y;
};

template <class Object>
auto owned(Object* object, void (*release)(Object*)) {
  return std::unique_ptr<Object, void (*)(Object*)>(object, release);
}

std::string unit_of(GDALDimensionH dimension) {
  const auto coordinates =
      owned(GDAL(GDALDimensionGetIndexingVariable)(dimension), GDAL(GDALMDArrayRelease));
  return coordinates ? text_of(GDAL(GDALMDArrayGetUnit)(coordinates.get())) : "";
}

// A dataset's metadata does not say which dimension GDAL took for x, so we look at the variable.
UnitNames netcdf_units(GDALDatasetH dataset) {
  const char* name =
      GDAL(GDALGetMetadataItem)(GDAL(GDALGetRasterBand)(dataset, 1), "NETCDF_VARNAME", nullptr);
  const auto files = owned(GDAL(GDALGetFileList)(dataset), GDAL(CSLDestroy));
  if (name == nullptr || !files || *files == nullptr) return {};
  const char* const drivers[] = {"netCDF", nullptr};
  const Dataset file(GDAL(GDALOpenEx)(*files, GDAL_OF_MULTIDIM_RASTER, drivers, nullptr, nullptr));
  if (!file) return {};
  const auto root = owned(GDAL(GDALDatasetGetRootGroup)(file.get()), GDAL(GDALGroupRelease));
  const auto variable = owned(GDAL(GDALGroupResolveMDArray)(root.get(), name, "/", nullptr),
                              GDAL(GDALMDArrayRelease));
  if (!variable) return {};
  size_t count = 0;
  GDALDimensionH* dimensions = GDAL(GDALMDArrayGetDimensions)(variable.get(), &count);
  UnitNames units;
  if (count >= 2) units = {unit_of(dimensions[count - 1]), unit_of(dimensions[count - 2])};
  GDAL(GDALReleaseDimensions)(dimensions, count);
  return units;
}

// GDAL keeps the attributes under these names when it converts a netCDF file.
UnitNames metadata_units(GDALDatasetH dataset) {
  return {text_of(GDAL(GDALGetMetadataItem)(dataset, "x#units", nullptr)),
          text_of(GDAL(GDALGetMetadataItem)(dataset, "y#units", nullptr))};
}

// CF allows degrees_north, degree_north, degrees_N, degree_N, degreesN and degreeN.
bool is_degrees_towards(std::string_view unit, std::string_view direction, char initial) {
  return unit.starts_with("degree") && (unit.ends_with(direction) || unit.ends_with(initial));
}

std::optional<double> metres_in(std::string_view unit) {
  using Names = std::set<std::string_view>;
  if (Names{"m", "metre", "metres", "meter", "meters"}.contains(unit)) return 1;
  if (Names{"km", "kilometre", "kilometres", "kilometer", "kilometers"}.contains(unit)) return 1000;
  if (Names{"ft", "foot", "feet"}.contains(unit)) return 0.3048;
  if (Names{"US_survey_foot", "US_survey_feet"}.contains(unit)) return 1200.0 / 3937;
  return std::nullopt;
}

}  // namespace

AxisUnits read_axis_units(GDALDatasetH dataset) {
  const auto [x, y] =
      driver_of(dataset) == "netCDF" ? netcdf_units(dataset) : metadata_units(dataset);
  return {.metres = metres_in(x),
          .angular = x.starts_with("deg") || x.starts_with("rad"),
          .lon_lat = is_degrees_towards(x, "east", 'E') && is_degrees_towards(y, "north", 'N'),
          .transposed = is_degrees_towards(x, "north", 'N') && is_degrees_towards(y, "east", 'E')};
}

bool has_other_coordinates(GDALDatasetH dataset) {
  if (GDAL(GDALGetGCPCount)(dataset) > 0) return true;
  for (const char* domain : {"GEOLOCATION", "RPC"}) {
    if (GDAL(GDALGetMetadata)(dataset, domain) != nullptr) return true;
  }
  // These formats keep coordinates in arrays, which GDAL ignores unless it recognises them.
  const std::string driver = driver_of(dataset);
  if (driver == "netCDF" || driver == "Zarr" || driver.starts_with("HDF")) return true;
  for (char** item = GDAL(GDALGetMetadata)(dataset, nullptr); item != nullptr && *item != nullptr;
       ++item) {
    if (std::string_view(*item).find("#units=deg") != std::string_view::npos) return true;
  }
  return false;
}

bool looks_like_degrees(const MapInfo& map) {
  const auto [cols, rows] = map.shape;
  for (const int64_t col : {int64_t{0}, cols - 1}) {
    for (const int64_t row : {int64_t{0}, rows - 1}) {
      // A global grid may have cell centres on the poles, give or take the rounding.
      const auto [x, y] = map.centre_of(col, row);
      if (!(std::abs(x) < 360.01 && std::abs(y) < 90.01)) return false;
    }
  }
  const auto& t = map.transform;
  const double side = std::hypot(t[1], t[4]);
  if (!is_measurable(side)) return false;
  if (side < 1 || side * static_cast<double>(cols) == 360) return true;
  // Small maps in metres fit the globe too. They have cells of 10 m or more, or else they are
  // simulated landscapes, which have a corner at 0, 0.
  const double last_y = t[3] + t[5] * static_cast<double>(rows);
  const bool starts_at_origin = t[0] == 0 && (t[3] == 0 || last_y == 0);
  return side < 10 && !starts_at_origin;
}

}  // namespace patchcensus
