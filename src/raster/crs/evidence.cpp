#include "raster/crs/evidence.h"

#include "base/json.h"
#include "raster/crs/arcgis_metadata.h"
#include "raster/crs/coordinate_arrays.h"

namespace patchcensus {
namespace {

bool has_other_coordinates(GDALDatasetH dataset) {
  if (GDAL(GDALGetGCPCount)(dataset) > 0) return true;
  for (const char* domain : {"GEOLOCATION", "RPC"}) {
    if (GDAL(GDALGetMetadata)(dataset, domain) != nullptr) return true;
  }
  if (driver_of(dataset).starts_with("HDF")) return true;
  for (char** item = GDAL(GDALGetMetadata)(dataset, nullptr); item != nullptr && *item != nullptr;
       ++item) {
    if (std::string_view(*item).find("#units=deg") != std::string_view::npos) return true;
  }
  return false;
}

// python/patchcensus/arrays.py writes this.
Result<> add_facts_of_array(const char* text, Evidence& evidence) try {
  const Json facts = Json::parse(text);
  for (const Json& each : facts.at("coordinates")) {
    evidence.coordinates.push_back({.name = each.at("name"),
                                    .standard_name = each.value("standard_name", ""),
                                    .axis = each.value("axis", ""),
                                    .units = each.value("units", ""),
                                    .across = each.value("across", std::vector<double>()),
                                    .down = each.value("down", std::vector<double>()),
                                    .last = each.value("last", 0.0),
                                    .is_float32 = each.value("is_float32", false)});
  }
  evidence.read_by_gdal_from = facts.at("read_by_gdal_from");
  evidence.lacks_origin = facts.at("lacks_origin");
  if (evidence.lacks_origin) evidence.inherited_unit = AxisUnit::named("m");
  evidence.is_array = true;
  evidence.remedies = remedies_for_arrays();
  return {};
} catch (const Json::exception&) {
  return fail(Problem::bad_input, "The array's coordinates are not all finite; correct them.");
}

}  // namespace

Result<Evidence> gather_evidence(GDALDatasetH dataset) {
  Evidence evidence{.shape = {GDAL(GDALGetRasterXSize)(dataset), GDAL(GDALGetRasterYSize)(dataset)},
                    .crs = GDAL(GDALGetSpatialRef)(dataset),
                    .inherited_unit = AxisUnit::named(
                        text_of(GDAL(GDALGetMetadataItem)(dataset, "x#units", nullptr))),
                    .has_other_coordinates = has_other_coordinates(dataset)};
  if (Geotransform found{}; GDAL(GDALGetGeoTransform)(dataset, found.data()) == CE_None) {
    evidence.transform = found;
  }
  // ArcGIS leaves a local CRS in the file where it has written the true one beside it.
  std::string code;
  if (evidence.crs == nullptr || GDAL(OSRIsLocal)(evidence.crs) != 0) {
    TRY_ASSIGN(code, crs_in_arcgis_metadata(dataset));
  }
  if (evidence.crs == nullptr || !code.empty()) {
    const ErrorTrap ignored;  // A map whose CRS cannot be understood is read without one.
    evidence.overlooked_crs = crs_from(code.empty() ? wkt_of_grid_mapping(dataset) : code);
    if (evidence.overlooked_crs) evidence.crs = evidence.overlooked_crs.get();
  }
  TRY_ASSIGN(evidence.coordinates, read_coordinate_arrays(dataset));
  if (is_turned_over_by_gdal(dataset)) evidence.remedies = remedies_for_bare_netcdf();
  // The facts may name a file, so they are never taken from a GeoTIFF, which may be a stranger's.
  if (driver_of(dataset) != "VRT") return evidence;
  if (const char* facts = GDAL(GDALGetMetadataItem)(dataset, "array", "patchcensus")) {
    TRY(add_facts_of_array(facts, evidence));
  }
  return evidence;
}

}  // namespace patchcensus
