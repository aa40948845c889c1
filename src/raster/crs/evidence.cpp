#include "raster/crs/evidence.h"

#include "base/json.h"
#include "raster/band_choice.h"
#include "raster/crs/arcgis_metadata.h"
#include "raster/crs/coordinate_arrays.h"
#include "raster/crs/measure_cells.h"
#include "raster/open_dataset.h"
#include "raster/vrt/vrt_xml.h"

namespace patchcensus {
namespace {

bool has_other_coordinates(GDALDatasetH dataset) {
  if (GDAL(GDALGetGCPCount)(dataset) > 0) return true;
  for (const char* domain : {"GEOLOCATION", "RPC"}) {
    if (GDAL(GDALGetMetadata)(dataset, domain) != nullptr) return true;
  }
  if (driver_of(dataset).starts_with("HDF")) return true;
  for (CSLConstList item = GDAL(GDALGetMetadata)(dataset, nullptr);
       item != nullptr && *item != nullptr; ++item) {
    if (std::string_view(*item).find("#units=deg") != std::string_view::npos) return true;
  }
  return false;
}

// python/patchcensus/arrays.py writes this.
Result<> add_facts_of_array(const char* text, Evidence& evidence) try {
  const Json facts = Json::parse(text);
  for (const Json& each : facts.at("coordinates")) {
    evidence.coordinates.push_back(
        {.name = each.at("name"),
         .standard_name = each.value("standard_name", ""),
         .axis = each.value("axis", ""),
         .units = each.value("units", ""),
         .across = each.value("across", std::vector<double>()),
         .down = each.value("down", std::vector<double>()),
         .last = each.value("last", 0.0),
         .is_float32 = each.value("is_float32", false),
         .has_stored_cell_size = each.value("has_stored_cell_size", false)});
  }
  evidence.read_by_gdal_from = facts.at("read_by_gdal_from");
  evidence.lacks_origin = facts.at("lacks_origin");
  // A cell_size is in metres, unless there is a CRS.
  if (facts.value("has_stated_unit", false) && !is_geographic(evidence.crs)) {
    evidence.inherited_unit = {.name = "cell_size", .metres = unit_of_crs_m(evidence.crs)};
  }
  evidence.is_array = true;
  evidence.remedies = remedies_for_arrays();
  return {};
} catch (const Json::exception&) {
  return fail(Problem::bad_input, "The array's coordinates are not all finite; correct them.");
}

bool is_unmarked_mosaic(GDALDatasetH vrt) {
  const Xml xml = xml_of(vrt);
  const auto names_a_file = [](const CPLXMLNode* node) {
    return child_of(node, "SourceFilename") != nullptr;
  };
  return std::ranges::count_if(children_of(child_of(xml.get(), "VRTRasterBand")), names_a_file) >
             1 &&
         !marks_gaps(GDAL(GDALGetRasterBand)(vrt, 1));
}

}  // namespace

Result<Crs> overlooked_crs_of(GDALDatasetH dataset, int depth) {
  const ErrorTrap ignored;  // A map whose CRS cannot be understood is read without one.
  // ArcGIS leaves a local CRS in the file where it has written the true one beside it.
  OGRSpatialReferenceH own = GDAL(GDALGetSpatialRef)(dataset);
  if (own != nullptr && GDAL(OSRIsLocal)(own) == 0) return nullptr;
  TRY_ASSIGN(const std::string code, crs_in_arcgis_metadata(dataset));
  if (!code.empty()) return crs_from(code);
  const Xml vrt = xml_of(dataset);
  if (!vrt) return own == nullptr ? crs_from(wkt_of_grid_mapping(dataset)) : nullptr;
  Crs first;
  for (const CPLXMLNode* source : children_of(child_of(vrt.get(), "VRTRasterBand"))) {
    const CPLXMLNode* name = child_of(source, "SourceFilename");
    if (name == nullptr || depth == deepest_nesting) continue;
    const std::string path = source_path(name, folder_of(dataset));
    const auto member =
        open_dataset(path);  // If that fails and it is needed, reading will say why.
    TRY_ASSIGN(Crs crs, member ? overlooked_crs_of(member->get(), depth + 1) : Result<Crs>());
    if (first && crs && GDAL(OSRIsSame)(first.get(), crs.get()) == 0) {
      return fail(
          Problem::bad_input,
          "The CRS that is noted for {} is not that of the first member of its VRT; give "
          "each its CRS with gdal_edit.py -a_srs, and join them with gdalwarp -dstnodata VALUE.",
          without_remote_prefix(path));
    }
    if (!first) first = std::move(crs);
    if (!first) break;
  }
  return first;
}

Result<Evidence> gather_evidence(GDALDatasetH dataset) {
  // This comes first, since a driver may free its CRS when it is asked for it again.
  TRY_ASSIGN(Crs overlooked, overlooked_crs_of(dataset));
  Evidence evidence{.shape = {GDAL(GDALGetRasterXSize)(dataset), GDAL(GDALGetRasterYSize)(dataset)},
                    .crs = GDAL(GDALGetSpatialRef)(dataset),
                    .inherited_unit = AxisUnit::named(
                        text_of(GDAL(GDALGetMetadataItem)(dataset, "x#units", nullptr))),
                    .has_other_coordinates = has_other_coordinates(dataset)};
  if (Geotransform found{}; GDAL(GDALGetGeoTransform)(dataset, found.data()) == CE_None) {
    evidence.transform = found;
  }
  evidence.overlooked_crs = std::move(overlooked);
  if (evidence.overlooked_crs) evidence.crs = evidence.overlooked_crs.get();
  TRY_ASSIGN(evidence.coordinates, read_coordinate_arrays(dataset));
  // The facts may name a file, so they are never taken from a GeoTIFF, which may be a stranger's.
  if (driver_of(dataset) != "VRT") return evidence;
  if (is_unmarked_mosaic(dataset)) evidence.remedies = remedies_for_unmarked_mosaic();
  if (const char* facts = GDAL(GDALGetMetadataItem)(dataset, "array", "patchcensus")) {
    TRY(add_facts_of_array(facts, evidence));
  }
  return evidence;
}

}  // namespace patchcensus
