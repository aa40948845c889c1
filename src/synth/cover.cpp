#include "synth/cover.h"

#include <algorithm>

namespace patchcensus::synth {
namespace {

constexpr double cell_m = 10;

// EPSG:3035's projection, moved to an empty stretch of the South Pacific. It is valid out to
// 12,700 km from its centre; the corners of 400,000 x 300,000 cells lie at 2,500 km.
constexpr const char* equal_area_wkt =
    R"(PROJCS["Synthetic equal-area",GEOGCS["WGS 84",DATUM["WGS_1984",)"
    R"(SPHEROID["WGS 84",6378137,298.257223563]],PRIMEM["Greenwich",0],)"
    R"(UNIT["degree",0.0174532925199433],AUTHORITY["EPSG","4326"]],)"
    R"(PROJECTION["Lambert_Azimuthal_Equal_Area"],)"
    R"(PARAMETER["latitude_of_center",-45],PARAMETER["longitude_of_center",-125],)"
    R"(PARAMETER["false_easting",0],PARAMETER["false_northing",0],UNIT["metre",1],)"
    R"(AXIS["Easting",EAST],AXIS["Northing",NORTH]])";

constexpr const char* wgs84_wkt =
    R"(GEOGCS["WGS 84",DATUM["WGS_1984",SPHEROID["WGS 84",6378137,298.257223563]],)"
    R"(PRIMEM["Greenwich",0],UNIT["degree",0.0174532925199433],)"
    R"(AXIS["Latitude",NORTH],AXIS["Longitude",EAST],AUTHORITY["EPSG","4326"]])";

}  // namespace

MapInfo describe_map(Shape shape) {
  const double west_m = -cell_m * static_cast<double>(shape.cols) / 2;
  const double north_m = cell_m * static_cast<double>(shape.rows) / 2;
  // It keeps areas, and stretches lengths most at the corners. So no node need ask PROJ.
  constexpr double diameter_m = 12.756e6;
  const double squared_sine = (west_m * west_m + north_m * north_m) / (diameter_m * diameter_m);
  const double stretch = 1 / std::sqrt(std::max(1e-4, 1 - squared_sine));
  MapInfo map{.shape = shape,
              .cell = {.width_m = cell_m, .height_m = cell_m},
              .transform = {west_m, cell_m, 0, north_m, 0, -cell_m},
              .crs_wkt = equal_area_wkt,
              .legend = {{code_of(Cover::trees), {"Tree cover", "#006400"}},
                         {code_of(Cover::shrubs), {"Shrubland", "#ffbb22"}},
                         {code_of(Cover::grass), {"Grassland", "#ffff4c"}},
                         {code_of(Cover::crops), {"Cropland", "#f096ff"}},
                         {code_of(Cover::built), {"Built-up", "#fa0000"}},
                         {code_of(Cover::bare), {"Bare ground", "#b4b4b4"}},
                         {code_of(Cover::snow), {"Snow and ice", "#f0f0f0"}},
                         {code_of(Cover::water), {"Inland water", "#0064c8"}},
                         {code_of(Cover::wetland), {"Wetland", "#0096a0"}},
                         {code_of(Cover::moss), {"Moss and lichen", "#fae6a0"}},
                         {code_of(Cover::ocean), {"Ocean", "#0a3264"}}}};
  map.set_distortion(Distortion::over({{1, stretch}}));
  return map;
}

MapInfo describe_map_in_degrees(Shape shape, const std::array<double, 6>& transform) {
  MapInfo map{.shape = shape,
              .cell = {.known = false},
              .transform = transform,
              .crs_wkt = wgs84_wkt,
              .legend = describe_map(shape).legend};
  map.lay_on({.radius_m = 6378137,
              .flattening = 1 / 298.257223563,
              .top_deg = transform[3],
              .row_step_deg = transform[5],
              .col_step_deg = transform[1]});
  return map;
}

}  // namespace patchcensus::synth
