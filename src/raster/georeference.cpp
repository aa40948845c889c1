#include "raster/georeference.h"

#include <cmath>
#include <numbers>

#include "base/text.h"
#include "raster/distortion.h"
#include "regions/geojson.h"

namespace patchcensus {
namespace {

constexpr double tolerated_distortion = 0.01;

bool is_code_of_crs(std::string_view text) {
  const bool has_authority = text.starts_with("EPSG:") || text.starts_with("ESRI:");
  return text == lon_lat_crs || (has_authority && parse_number<uint32_t>(text.substr(5)));
}

void give_up_on_sizes(MapInfo& map, std::string_view because) {
  map.cell.known = false;
  map.warnings.push_back(fmt::format(
      "{}, so metrics that need areas or lengths are left empty; to get them, reproject to an "
      "equal-area CRS with gdalwarp -r near -t_srs.",
      because));
}

// A step along a row and a step down a column are vectors, since the grid may be rotated.
void measure_cells(MapInfo& map, double metres_per_unit) {
  const auto& t = map.transform;
  const double width = std::hypot(t[1], t[4]);
  const double height = std::hypot(t[2], t[5]);
  const double cosine = (t[1] * t[2] + t[4] * t[5]) / (width * height);
  if (!is_measurable(width * metres_per_unit) || !is_measurable(height * metres_per_unit)) {
    give_up_on_sizes(map, "The map's cells are impossibly small or large");
  } else if (std::abs(cosine) < 1e-4) {
    map.cell = {.width_m = width * metres_per_unit, .height_m = height * metres_per_unit};
  } else {
    give_up_on_sizes(map, "The map's cells are not rectangles");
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
  map.warnings.push_back(fmt::format(
      "The map's projection ({}) distorts areas by up to {:.1f}%; for true areas, reproject to an "
      "equal-area CRS with gdalwarp -r near -t_srs.",
      text_of(GDAL(OSRGetName)(crs)), 100 * distortion));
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
  if (crs == nullptr) {
    measure_cells(map, 1);
    map.warnings.emplace_back(
        "The map has no CRS, so its units are taken as metres; if they are not, assign one with "
        "gdal_edit.py -a_srs.");
    return map;
  }
  map.crs_wkt = wkt_of(crs);
  if (GDAL(OSRIsGeographic)(crs) != 0) {
    if (!placed || !rows_follow_parallels(map, crs) || !map.lay_on(lon_lat_grid(map, crs))) {
      give_up_on_sizes(map, "The map is in degrees, but not in rows of latitude between the poles");
    } else {
      warn_of_repeated_columns(map);
    }
  } else if (!placed) {
    map.warnings.emplace_back(
        "The map has no geotransform, so its cells are taken as 1 metre square; if they are not, "
        "assign one with gdal_edit.py -a_ullr.");
  } else {
    measure_cells(map, GDAL(OSRGetLinearUnits)(crs, nullptr));
    if (GDAL(OSRIsProjected)(crs) != 0) {
      if (map.cell.known) warn_of_distortion(map, crs);
      map.wraps = edges_meet(map, crs);
    }
  }
  return map;
}

Crs crs_from(const std::string& text) {
  Crs crs(GDAL(OSRNewSpatialReference)(is_code_of_crs(text) ? nullptr : text.c_str()));
  if (!crs || text.empty()) return nullptr;
  if (is_code_of_crs(text) && GDAL(OSRSetFromUserInput)(crs.get(), text.c_str()) != OGRERR_NONE) {
    return nullptr;
  }
  GDAL(OSRSetAxisMappingStrategy)(crs.get(), OAMS_TRADITIONAL_GIS_ORDER);
  return crs;
}

}  // namespace patchcensus
