#include "raster/crs/georeference.h"

#include <cmath>
#include <numbers>

#include "base/text.h"
#include "raster/advice.h"
#include "raster/crs/axis_units.h"
#include "raster/crs/crs_text.h"
#include "raster/crs/distortion.h"
#include "regions/geojson.h"

namespace patchcensus {
namespace {

constexpr double tolerated_distortion = 0.01;

bool is_code_of_crs(std::string_view text) {
  const bool has_authority = text.starts_with("EPSG:") || text.starts_with("ESRI:");
  return text == lon_lat_crs || (has_authority && parse_number<uint32_t>(text.substr(5)));
}

void give_up_on_sizes(MapInfo& map, std::string_view because, std::string_view advice) {
  map.cell.known = false;
  map.warnings.push_back(
      fmt::format("{}, so metrics that need areas or lengths are left empty; {}", because, advice));
}

constexpr std::string_view check_georeference = "check its CRS and geotransform.";

// `crs` may be null.
std::string advice_to_reproject(const MapInfo& map, OGRSpatialReferenceH crs) {
  const auto centre = crs == nullptr ? std::nullopt : centre_on_globe(map, crs);
  if (!centre) return std::string(check_georeference);
  return "for true areas, reproject it with: " + reproject_command((*centre)[0], (*centre)[1]);
}

// A step along a row and a step down a column are vectors, since the grid may be rotated.
void measure_cells(MapInfo& map, OGRSpatialReferenceH crs, double metres_per_unit) {
  const auto& t = map.transform;
  const double width = std::hypot(t[1], t[4]);
  const double height = std::hypot(t[2], t[5]);
  const double cosine = (t[1] * t[2] + t[4] * t[5]) / (width * height);
  if (!is_measurable(width * metres_per_unit) || !is_measurable(height * metres_per_unit)) {
    give_up_on_sizes(map, "The map's cells are impossibly small or large", check_georeference);
  } else if (std::abs(cosine) < 1e-4) {
    map.cell = {.width_m = width * metres_per_unit, .height_m = height * metres_per_unit};
  } else {
    give_up_on_sizes(map, "The map's cells are not rectangles", advice_to_reproject(map, crs));
  }
}

// Software that computes a geotransform leaves rotation terms such as 1e-15 where it means 0.
void drop_negligible_rotation(MapInfo& map) {
  constexpr double negligible_cells = 1e-3;  // From one side of the map to the other.
  auto& t = map.transform;
  if (std::abs(t[2] / t[1]) * static_cast<double>(map.shape.rows) < negligible_cells &&
      std::abs(t[4] / t[5]) * static_cast<double>(map.shape.cols) < negligible_cells) {
    t[2] = t[4] = 0;
  }
}

// A derived CRS has, as a rule, a pole of its own.
bool rows_follow_parallels(const MapInfo& map, OGRSpatialReferenceH crs) {
  int axes = 0;
  const int* const axis_of = GDAL(OSRGetDataAxisToSRSAxisMapping)(crs, &axes);
  OGRAxisOrientation along_a_row = OAO_Other;
  if (axes > 0) GDAL(OSRGetAxis)(crs, nullptr, std::abs(axis_of[0]) - 1, &along_a_row);
  return map.transform[2] == 0 && map.transform[4] == 0 && GDAL(OSRIsDerivedGeographic)(crs) == 0 &&
         (along_a_row == OAO_East || along_a_row == OAO_West);
}

LonLatGrid lon_lat_grid(const MapInfo& map, OGRSpatialReferenceH crs) {
  // Files spell out the size of a degree to differing numbers of digits.
  const double unit = GDAL(OSRGetAngularUnits)(crs, nullptr) * 180 / std::numbers::pi;
  const double degrees = std::abs(unit - 1) < 1e-9 ? 1 : unit;
  const double inverse_flattening = GDAL(OSRGetInvFlattening)(crs, nullptr);
  return {.radius_m = GDAL(OSRGetSemiMajor)(crs, nullptr),
          .flattening = inverse_flattening == 0 ? 0 : 1 / inverse_flattening,
          .top_deg = map.transform[3] * degrees,
          .row_step_deg = map.transform[5] * degrees,
          .col_step_deg = std::abs(map.transform[1]) * degrees};
}

// A global grid whose cells are centred on both -180 and 180 holds that meridian twice.
void warn_of_repeated_columns(MapInfo& map) {
  const int64_t turn = std::llround(360 / map.ground->grid().col_step_deg);
  if (map.shape.cols <= turn) return;
  map.warnings.push_back(fmt::format(
      "The map spans more than 360 degrees, so some ground is counted twice and patches are cut at "
      "its edges; to avoid both, keep only its first {} columns.",
      turn));
}

void warn_of_distortion(MapInfo& map, OGRSpatialReferenceH crs) {
  const double distortion = worst_area_distortion(map, crs);
  if (distortion <= tolerated_distortion) return;
  map.warnings.push_back(
      fmt::format("The map's projection ({}) distorts areas by up to {:.1f}%; {}",
                  text_of(GDAL(OSRGetName)(crs)), 100 * distortion, advice_to_reproject(map, crs)));
}

void measure_in_degrees(MapInfo& map, OGRSpatialReferenceH crs) {
  drop_negligible_rotation(map);
  if (rows_follow_parallels(map, crs) && map.lay_on(lon_lat_grid(map, crs))) {
    return warn_of_repeated_columns(map);
  }
  give_up_on_sizes(map, "The map is in degrees, but not in rows of latitude between the poles",
                   advice_to_reproject(map, crs));
}

void doubt_units(MapInfo& map, std::string_view because) {
  give_up_on_sizes(map, fmt::format("{}, and its coordinates look like degrees", because),
                   fmt::format("if they are metres, declare that with: {} ; if they are longitudes "
                               "and latitudes, with: {}",
                               declare_metres_command(), declare_degrees_command()));
}

void measure_projected(MapInfo& map, OGRSpatialReferenceH crs, const AxisUnits& units) {
  // Cells of under a metre, all within 360 m of the projection's origin, suggest a wrong CRS.
  if (!units.metres && std::abs(map.transform[1]) < 1 && looks_like_degrees(map)) {
    return doubt_units(map, "The map has a projected CRS");
  }
  measure_cells(map, crs, GDAL(OSRGetLinearUnits)(crs, nullptr));
  if (map.cell.known) warn_of_distortion(map, crs);
  map.wraps = edges_meet(map, crs);
}

// The map has no CRS, or a local one, which many formats write when they were given none.
void measure_unlocated(MapInfo& map, OGRSpatialReferenceH local_crs, const AxisUnits& units) {
  if (units.metres) {
    measure_cells(map, nullptr, *units.metres);
  } else if (units.angular || looks_like_degrees(map)) {
    return doubt_units(map, "The map has no CRS");
  } else {
    measure_cells(map, nullptr,
                  local_crs == nullptr ? 1 : GDAL(OSRGetLinearUnits)(local_crs, nullptr));
  }
  if (local_crs != nullptr || units.metres.value_or(1) != 1) return;
  map.warnings.push_back(
      "The map has no CRS, so its units are taken as metres; if they are not, assign one with: " +
      declare_crs_command("EPSG:CODE"));
}

void measure(MapInfo& map, OGRSpatialReferenceH crs, const AxisUnits& units) {
  if (crs != nullptr && GDAL(OSRIsGeographic)(crs) != 0) return measure_in_degrees(map, crs);
  if (crs != nullptr && GDAL(OSRIsProjected)(crs) != 0) return measure_projected(map, crs, units);
  measure_unlocated(map, crs, units);
}

void measure_without_geotransform(MapInfo& map, GDALDatasetH dataset, bool in_degrees) {
  if (in_degrees || has_other_coordinates(dataset)) {
    return give_up_on_sizes(map, "The map's coordinates, perhaps in degrees, give no regular grid",
                            "export it with evenly spaced cells and a CRS.");
  }
  map.warnings.push_back(fmt::format(
      "The map has no {}geotransform, so its cells are taken as 1 metre square; if they are not, "
      "assign its corners with: {}",
      map.crs_wkt.empty() ? "CRS and no " : "", declare_corners_command()));
}

}  // namespace

std::string wkt_of(OGRSpatialReferenceH crs) {
  const char* const options[] = {"FORMAT=WKT2_2019", "MULTILINE=NO", nullptr};
  char* wkt = nullptr;
  GDAL(OSRExportToWktEx)(crs, &wkt, options);
  std::string text = text_of(wkt);
  GDAL(VSIFree)(wkt);
  return text;
}

MapInfo read_georeference(GDALDatasetH dataset) {
  MapInfo map;
  map.shape = {GDAL(GDALGetRasterXSize)(dataset), GDAL(GDALGetRasterYSize)(dataset)};
  Geotransform transform{};
  const bool placed = GDAL(GDALGetGeoTransform)(dataset, transform.data()) == CE_None;
  if (placed) map.transform = transform;

  OGRSpatialReferenceH crs = GDAL(GDALGetSpatialRef)(dataset);
  const AxisUnits units = read_axis_units(dataset);
  Crs assumed;
  if (crs == nullptr && placed && units.lon_lat) {
    assumed = crs_from("EPSG:4326");
    crs = assumed.get();
    map.warnings.emplace_back(
        "The map has no CRS, but its axes are longitude and latitude in degrees, so it is taken to "
        "be in WGS 84.");
  }
  if (crs != nullptr) map.crs_wkt = wkt_of(crs);
  const bool in_degrees = crs != nullptr && GDAL(OSRIsGeographic)(crs) != 0;
  if (!placed) {
    measure_without_geotransform(map, dataset, in_degrees);
  } else if (units.transposed) {
    map.crs_wkt.clear();  // GDAL has taken the latitudes for x, so regions would be misplaced.
    give_up_on_sizes(map, "The map is in degrees, with a row for each longitude",
                     "store it with its dimensions in the order (latitude, longitude).");
  } else {
    measure(map, crs, units);
  }
  return map;
}

MapInfo describe_grid(Shape shape, const Geotransform& transform, const std::string& crs_wkt) {
  MapInfo map{.shape = shape, .transform = transform, .crs_wkt = crs_wkt};
  const Crs crs = crs_from(crs_wkt);
  if (crs || crs_wkt.empty()) {
    measure(map, crs.get(), {});
  } else {
    give_up_on_sizes(map, "The map's CRS names a file or cannot be understood", check_georeference);
  }
  return map;
}

Crs crs_from(const std::string& text) {
  if (crs_names_a_file(text)) return nullptr;
  Crs crs(GDAL(OSRNewSpatialReference)(is_code_of_crs(text) ? nullptr : text.c_str()));
  if (!crs || text.empty()) return nullptr;
  if (is_code_of_crs(text) && GDAL(OSRSetFromUserInput)(crs.get(), text.c_str()) != OGRERR_NONE) {
    return nullptr;
  }
  GDAL(OSRSetAxisMappingStrategy)(crs.get(), OAMS_TRADITIONAL_GIS_ORDER);
  return crs;
}

}  // namespace patchcensus
