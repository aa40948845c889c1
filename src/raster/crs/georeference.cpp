#include "raster/crs/georeference.h"

#include <algorithm>
#include <cmath>

#include "base/text.h"
#include "grid/projection_period.h"
#include "grid/way_round.h"
#include "raster/crs/coordinate_arrays.h"
#include "raster/crs/crs_pair.h"
#include "raster/crs/crs_text.h"
#include "raster/crs/distortion.h"
#include "raster/crs/evidence.h"
#include "raster/crs/measure_cells.h"
#include "raster/crs/same_crs.h"
#include "raster/sandboxed/crs_questions.h"
#include "regions/geojson.h"
#include "sandbox/sandbox.h"

namespace patchcensus {
namespace {

bool is_code_of_crs(std::string_view text) {
  const bool has_authority = text.starts_with("EPSG:") || text.starts_with("ESRI:");
  return text == lon_lat_crs || (has_authority && parse_number<uint32_t>(text.substr(5)));
}

// PROJ 9.2 gave this projection a new name and number, and a client may have a newer PROJ than
// ours.
std::string in_words_of_our_proj(std::string wkt) {
  int major = 0;
  int minor = 0;
  GDAL(OSRGetPROJVersion)(&major, &minor, nullptr);
  if (std::pair(major, minor) >= std::pair(9, 2)) return wkt;
  constexpr std::string_view name = R"(METHOD["Azimuthal Equidistant",)";
  constexpr std::string_view id = R"(ID["EPSG",1125])";
  const size_t start = wkt.find(name);
  if (start == std::string::npos) return wkt;
  const size_t next = wkt.find_first_not_of(" \n", start + name.size());
  if (next == std::string::npos || wkt.compare(next, id.size(), id) != 0) return wkt;
  return wkt.replace(start, next + id.size() - start,
                     R"(METHOD["Modified Azimuthal Equidistant",ID["EPSG",9832])");
}

// A geotransform always has x before y, but some drivers claim the order of the CRS's own axes.
Crs with_x_first(OGRSpatialReferenceH crs) {
  Crs copy(crs == nullptr ? nullptr : GDAL(OSRClone)(crs));
  if (copy) GDAL(OSRSetAxisMappingStrategy)(copy.get(), OAMS_TRADITIONAL_GIS_ORDER);
  return copy;
}

// Converts the map's transform from `unit` to the unit of the CRS. False, with nothing changed, if
// the two contradict each other. Kilometres with a CRS in metres are usual in CF files, and are a
// contradiction only if they put the map off the Earth.
bool convert_to_unit_of(OGRSpatialReferenceH crs, const AxisUnit& unit, MapInfo& map) {
  if (is_geographic(crs)) return !unit.metres && !unit.name.starts_with("rad");
  if (!is_projected(crs) || unit.name.empty()) return true;
  if (!unit.metres) return false;
  if (is_same_length(*unit.metres, unit_of_crs_m(crs))) return true;
  if (*unit.metres < 1000 || !doubt_about(unit, crs, map.shape, map.transform)) return false;
  const double ratio = *unit.metres / unit_of_crs_m(crs);
  for (double& term : map.transform) term *= ratio;
  return true;
}

bool is_on_the_earth(OGRSpatialReferenceH crs) {
  return is_geographic(crs) || is_projected(crs);
}

// Gives the map the CRS of --crs. A local one, as many formats write for none, gives way to it.
Result<> declare_crs(const std::string& text, Crs& crs, MapInfo& map) {
  if (text.empty()) return {};
  const ErrorTrap ignored;
  Crs declared = crs_from(text);
  if (text.starts_with("+proj=") && !crs_names_a_file(text)) {
    declared.reset(GDAL(OSRNewSpatialReference)(nullptr));
    if (GDAL(OSRImportFromProj4)(declared.get(), text.c_str()) != OGRERR_NONE) declared.reset();
  }
  if (!is_on_the_earth(declared.get())) {
    return fail(Problem::bad_input,
                "--crs is no geographic or projected CRS that GDAL knows; give a code such as "
                "EPSG:32632, or a PROJ string or WKT that names no file.");
  }
  const std::string wkt = wkt_of(declared.get());
  if (!is_on_the_earth(crs.get())) {
    crs = with_x_first(declared.get());
    map.crs_wkt = wkt;
    return {};
  }
  if (is_same_crs(map.crs_wkt, wkt).value_or(false)) return {};
  return fail(Problem::bad_input,
              "The map has a CRS of its own ({}), and --crs names another; leave that out, or if "
              "the map's is wrong, replace it with gdal_translate -a_srs.",
              text_of(GDAL(OSRGetName)(crs.get())));
}

// Sets the unit of the map's coordinates, where --crs or --cell-size has declared it.
Result<> declare_unit(const DeclaredGrid& declared, const MapInfo& map, Reference& reference) {
  AxisUnit& unit = reference.unit;
  const bool has_length = is_projected(reference.crs);
  if (has_length && !declared.crs.empty() && !unit.metres && !unit.is_angle) {
    unit.metres = unit_of_crs_m(reference.crs);
  }
  if (!declared.cell_size_m) return {};
  if (is_geographic(reference.crs) || unit.is_angle) {
    return fail(Problem::bad_input,
                "The map is in degrees, so its cells have no one size; leave out --cell-size.");
  }
  const double width = std::hypot(map.transform[1], map.transform[4]);
  const auto own_m = has_length ? unit_of_crs_m(reference.crs) : unit.metres;
  constexpr double rounding = 1e-3;
  if (own_m && !(std::abs(width * *own_m / *declared.cell_size_m - 1) < rounding)) {
    return fail(Problem::bad_input,
                "The map says that its cells are {:g} m wide, and --cell-size resamples nothing; "
                "leave it out, or if the map is wrong, correct it with gdal_translate -a_ullr.",
                width * *own_m);
  }
  unit = {.metres = own_m.value_or(*declared.cell_size_m / width)};
  return {};
}

// For a file that has only cells. Its corner is then 0, 0, as that of a plain array is.
Result<Georeference> with_only_a_cell_size(double size_m, OGRSpatialReferenceH crs,
                                           Georeference found) {
  if (is_on_the_earth(crs)) {
    return fail(Problem::bad_input,
                "The map has a CRS but no place in it, so --cell-size cannot be checked on the "
                "ground; give no --crs, or assign its corners with: {}",
                declare_corners_command());
  }
  found.map.transform = {0, size_m, 0, 0, 0, -size_m};
  measure_cells(found.map, {.unit = {.metres = 1}});
  return found;
}

void measure_unplaced(MapInfo& map, OGRSpatialReferenceH crs, const Evidence& evidence) {
  if (is_geographic(crs) || evidence.has_other_coordinates) {
    return give_up_on_sizes(map, "The map's coordinates, perhaps in degrees, give no regular grid",
                            "export it with evenly spaced cells and a CRS.");
  }
  map.warnings.push_back(fmt::format(
      "The map has no {}geotransform, so its cells are taken as 1 metre square; if they are not, "
      "{}.",
      map.crs_wkt.empty() ? "CRS and no " : "", evidence.remedies.declare_cell_size));
}

void turn_if_columns_go_round(Georeference& found, OGRSpatialReferenceH crs) {
  if (!has_swapped_axes(found.map) || !is_on_the_earth(crs)) return;
  found.is_transposed ^= transpose_if_columns_go_round(found.map, plane_of(crs).period);
}

Result<> doubt_place_of_array(const Evidence& evidence, OGRSpatialReferenceH crs, bool has_grid,
                              MapInfo& map) {
  if (crs && evidence.lacks_origin) {
    if (is_geographic(crs) || cylinder_in_wkt(map.crs_wkt)) {
      return fail(Problem::bad_input,
                  "The size of a {} depends on the latitude; give the array's upper left corner "
                  "with origin=(WEST, NORTH).",
                  is_geographic(crs) ? "degree" : "cell in this projection");
    }
    map.warnings.emplace_back(
        "The array's upper left corner is taken to be at 0, 0 of its CRS; to place regions and "
        "check the projection, give it with origin=(WEST, NORTH).");
  }
  if (!has_grid && !evidence.coordinates.empty()) {
    map.warnings.emplace_back(
        "The array has no coordinates, so nothing confirms its stored geotransform, which is out "
        "of date if the array was sliced; if so, open it with its coordinates.");
  }
  return {};
}

Result<Georeference> interpret(const Evidence& evidence, const DeclaredGrid& declared,
                               const std::string& path, bool is_vrt) {
  TRY_ASSIGN(const auto grid, fit_grid(evidence.coordinates, evidence.transform));
  Georeference found{.is_transposed = is_transposed(evidence.coordinates)};
  MapInfo& map = found.map;
  map.shape = evidence.shape;
  if (found.is_transposed) std::swap(map.shape.cols, map.shape.rows);

  Crs crs = with_x_first(evidence.crs);
  if (!crs && declared.crs.empty() && grid && grid->is_lon_lat && !grid->unit.metres) {
    crs = crs_from("EPSG:4326");
    map.warnings.emplace_back(
        "The map has no CRS, but its axes are longitude and latitude in degrees, so it is taken to "
        "be in WGS 84.");
  }
  if (crs) map.crs_wkt = wkt_of(crs.get());
  if (crs && map.crs_wkt.empty()) {  // What a VRT makes of a text that is no CRS.
    return fail(Problem::bad_input,
                "GDAL cannot read the CRS that the map was given; give a code such as EPSG:32632, "
                "or WKT.");
  }
  TRY(declare_crs(declared.crs, crs, map));
  if (!grid && !evidence.transform) {
    if (declared.cell_size_m) return with_only_a_cell_size(*declared.cell_size_m, crs.get(), found);
    measure_unplaced(map, crs.get(), evidence);
    return found;
  }
  TRY(doubt_place_of_array(evidence, crs.get(), grid.has_value(), map));

  map.transform = grid ? grid->transform : *evidence.transform;
  TRY(check_transform(map.transform, "The map"));
  Reference reference{crs.get(), grid ? grid->unit : evidence.inherited_unit, evidence.remedies,
                      evidence.lacks_origin};
  if (!grid && !evidence.is_array && is_projected(crs.get())) {
    const auto doubt = doubt_about(reference.unit, crs.get(), map.shape, map.transform);
    if (doubt) return fail(refusal_of(*doubt, path));
  }
  if (!convert_to_unit_of(crs.get(), reference.unit, map)) {
    if (grid) {
      return fail(Problem::bad_input,
                  "The map's coordinates are said to be in '{}', which does not fit their values "
                  "and its CRS ({}); correct their attribute 'units', or the CRS.",
                  reference.unit.name, text_of(GDAL(OSRGetName)(crs.get())));
    }
    reference.unit = {};  // It is left over from before the map was reprojected.
  }
  if (!evidence.is_array && !is_same_length(reference.unit.metres.value_or(1), 1)) {
    // A warp would pass the unit on, and GDAL may not have converted the coordinates as we have.
    const bool is_converted = !is_same_length(*reference.unit.metres, unit_of_crs_m(crs.get()));
    reference.remedies =
        remedies_for_file_with_unit(proj_string_of(map.crs_wkt).value_or(""),
                                    is_converted ? corners_of(map.shape, map.transform) : "");
  }
  TRY(declare_unit(declared, map, reference));
  // The files beneath a VRT may state their unit, and are refused with better advice if they do.
  if (auto doubt = doubt_about_kilometres(map, reference, shell_word(path));
      !doubt.empty() && !is_vrt) {
    return fail(Problem::bad_input,
                "The map lies off the land of its CRS, and would lie on it if its coordinates "
                "were kilometres; {}",
                doubt);
  }
  turn_if_columns_go_round(found, crs.get());
  measure_cells(map, reference);
  return found;
}

// An array that rasterio read from a netCDF file repeats GDAL's mistakes without any sign of them.
Result<> check_gdal_places(const std::string& path, MapInfo& map) {
  register_all_drivers();
  Dataset file(GDAL(GDALOpenEx)(path.c_str(), GDAL_OF_RASTER, nullptr, nullptr, nullptr));
  if (!file) {
    map.warnings.emplace_back(
        "The array's file cannot be opened, so nothing confirms where rasterio has put it; if "
        "that was a netCDF file, open it with xarray.open_dataarray.");
    return {};
  }
  TRY_ASSIGN(const GdalsPlacement placement, judge_gdals_placement(file.get()));
  if (placement != GdalsPlacement::wrong && placement != GdalsPlacement::missing) return {};
  return fail(Problem::bad_input,
              "rasterio has put the array elsewhere than the coordinates in {} say; give that path "
              "in its place, or open it with xarray.open_dataarray.",
              path);
}

}  // namespace

Result<> check_transform(const Geotransform& transform, std::string_view subject) {
  // Farther out, a double could not tell one cell from the next.
  constexpr double farthest_corner = 1e15;
  if (std::ranges::all_of(transform, [](double term) { return std::isfinite(term); }) &&
      std::max(std::abs(transform[0]), std::abs(transform[3])) <= farthest_corner) {
    return {};
  }
  return fail(Problem::bad_input,
              "{} has its corner at {}, {} and cells of {} by {}, which is no place; assign its "
              "corners with: {}",
              subject, transform[0], transform[3], transform[1], transform[5],
              declare_corners_command());
}

std::string wkt_of(OGRSpatialReferenceH crs) {
  const char* const options[] = {"FORMAT=WKT2_2019", "MULTILINE=NO", nullptr};
  char* wkt = nullptr;
  GDAL(OSRExportToWktEx)(crs, &wkt, options);
  std::string text = text_of(wkt);
  GDAL(VSIFree)(wkt);
  return text;
}

Result<std::string> proj_string_of(const std::string& crs_wkt) {
  if (crs_wkt.empty()) return "";
  if (uses_sandboxes()) return ask_about_crs(Operation::proj_string, crs_wkt);
  TRY(load_gdal());
  const ErrorTrap ignored;
  char* proj = nullptr;
  if (const Crs crs = crs_from(crs_wkt)) GDAL(OSRExportToProj4)(crs.get(), &proj);
  std::string text = text_of(proj);
  GDAL(VSIFree)(proj);
  return text;
}

Result<Georeference> read_georeference(GDALDatasetH dataset, const DeclaredGrid& declared) {
  TRY_ASSIGN(const Evidence evidence, gather_evidence(dataset));
  const bool is_vrt = driver_of(dataset) == "VRT" && !evidence.is_array;
  TRY_ASSIGN(Georeference found,
             interpret(evidence, declared, without_remote_prefix(GDAL(GDALGetDescription)(dataset)),
                       is_vrt));
  const std::string& path = evidence.read_by_gdal_from;
  if (!path.empty()) TRY(check_gdal_places(path, found.map));
  return found;
}

Result<GdalsPlacement> judge_gdals_placement(GDALDatasetH dataset) {
  if (!has_coordinate_arrays(dataset)) return GdalsPlacement::right;
  TRY_ASSIGN(const Evidence evidence, gather_evidence(dataset));
  const auto fitted = fit_grid(evidence.coordinates, evidence.transform);
  // A swath has no grid. It is for gdalwarp to place that by its arrays.
  if (!fitted && !evidence.transform) return GdalsPlacement::right;
  TRY_ASSIGN(const auto grid, fitted);
  if (!grid) {
    return is_turned_over_by_gdal(dataset) ? GdalsPlacement::upside_down
                                           : GdalsPlacement::unconfirmed;
  }
  if (is_transposed(evidence.coordinates) || !gdal_knows_row_order(dataset))
    return GdalsPlacement::wrong;
  if (!evidence.transform) return GdalsPlacement::missing;
  // Some versions of GDAL convert kilometres to the unit of the CRS.
  Geotransform expected = grid->transform;
  const double ratio = grid->unit.metres.value_or(1) / unit_of_crs_m(evidence.crs);
  if (grid->unit.metres && is_same_length((*evidence.transform)[1], expected[1] * ratio) &&
      !is_same_length(ratio, 1)) {
    for (double& term : expected) term *= ratio;
  }
  const Geotransform to_cells = inverse_of(expected);
  const auto agrees_at = [&](int64_t col, int64_t row) {
    const auto [x, y] =
        transformed(*evidence.transform, static_cast<double>(col), static_cast<double>(row));
    const auto [true_col, true_row] = transformed(to_cells, x, y);
    return std::hypot(true_col - static_cast<double>(col), true_row - static_cast<double>(row)) <
           0.1;
  };
  const bool agrees = agrees_at(0, 0) && agrees_at(evidence.shape.cols, evidence.shape.rows);
  return agrees ? GdalsPlacement::right : GdalsPlacement::wrong;
}

Result<std::optional<UnitDoubt>> doubt_about_gdals_unit(GDALDatasetH dataset) {
  if (!has_coordinate_arrays(dataset) &&
      GDAL(GDALGetMetadataItem)(dataset, "x#units", nullptr) == nullptr) {
    return std::nullopt;
  }
  const ErrorTrap ignored;  // A map whose CRS cannot be understood is read without one.
  TRY_ASSIGN(const Evidence evidence, gather_evidence(dataset));
  if (!evidence.transform) return std::nullopt;
  const auto grid = fit_grid(evidence.coordinates, evidence.transform).value_or(std::nullopt);
  if (grid && !is_same_length(grid->transform[1], (*evidence.transform)[1])) {
    return std::nullopt;  // GDAL has converted them.
  }
  return doubt_about(grid ? grid->unit : evidence.inherited_unit, evidence.crs, evidence.shape,
                     *evidence.transform);
}

Georeference describe_grid(Shape shape, const Geotransform& transform, const std::string& crs_wkt) {
  return describe_grid(shape, transform, crs_wkt, {}).value();
}

Result<Georeference> describe_grid(Shape shape, const Geotransform& transform,
                                   const std::string& crs_wkt, const DeclaredGrid& declared) {
  Georeference found{.map = {.shape = shape, .transform = transform, .crs_wkt = crs_wkt}};
  MapInfo& map = found.map;
  Crs crs = crs_from(crs_wkt);
  TRY(declare_crs(declared.crs, crs, map));
  if (!crs && !crs_wkt.empty()) {
    give_up_on_sizes(map, "The map's CRS names a file or cannot be understood",
                     "check its CRS and geotransform.");
    return found;
  }
  Reference reference{crs.get()};
  TRY(declare_unit(declared, map, reference));
  turn_if_columns_go_round(found, crs.get());
  measure_cells(map, reference);
  return found;
}

Crs crs_from(const std::string& text) {
  const auto wkt = with_sound_areas_of_use(in_words_of_our_proj(text));
  if (!wkt || crs_names_a_file(text)) return nullptr;
  Crs crs(GDAL(OSRNewSpatialReference)(is_code_of_crs(text) ? nullptr : wkt->c_str()));
  if (!crs || text.empty()) return nullptr;
  if (is_code_of_crs(text) && GDAL(OSRSetFromUserInput)(crs.get(), text.c_str()) != OGRERR_NONE) {
    return nullptr;
  }
  GDAL(OSRSetAxisMappingStrategy)(crs.get(), OAMS_TRADITIONAL_GIS_ORDER);
  return crs;
}

}  // namespace patchcensus
