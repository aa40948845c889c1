#include "raster/vector/write_regions.h"

#include "base/json.h"
#include "raster/staged_output.h"
#include "raster/vector/region_geometry.h"

namespace patchcensus {
namespace {

// A subject's plain values and its metrics, side by side after `row`'s own.
Json flattened(Json row, const Json& subject) {
  for (const auto& [key, value] : subject.items()) {
    if (value.is_primitive() && key != "colour") row[key] = value;
  }
  row.update(subject.at("metrics"));
  return row;
}

// Only the metrics that are no counts can be null.
OGRFieldType type_of(const Json& value) {
  if (value.is_string()) return OFTString;
  return value.is_number_integer() ? OFTInteger64 : OFTReal;
}

// The first row decides the columns. A failure springs the caller's trap.
void add_row(OGRLayerH layer, const Json& row, Geometry geometry) {
  if (GDAL(OGR_FD_GetFieldCount)(GDAL(OGR_L_GetLayerDefn)(layer)) == 0) {
    for (const auto& [name, value] : row.items()) {
      OGRFieldDefnH field = GDAL(OGR_Fld_Create)(name.c_str(), type_of(value));
      GDAL(OGR_L_CreateField)(layer, field, /*approximately=*/FALSE);
      GDAL(OGR_Fld_Destroy)(field);
    }
  }
  OGRFeatureH feature = GDAL(OGR_F_Create)(GDAL(OGR_L_GetLayerDefn)(layer));
  int field = 0;
  for (const Json& value : row) {
    if (value.is_string()) {
      GDAL(OGR_F_SetFieldString)(feature, field, value.get<std::string>().c_str());
    } else if (value.is_number_integer()) {
      GDAL(OGR_F_SetFieldInteger64)(feature, field, value.get<int64_t>());
    } else if (value.is_number()) {
      GDAL(OGR_F_SetFieldDouble)(feature, field, value.get<double>());
    }
    ++field;
  }
  if (geometry) GDAL(OGR_F_SetGeometryDirectly)(feature, geometry.release());
  std::ignore = GDAL(OGR_L_CreateFeature)(layer, feature);
  GDAL(OGR_F_Destroy)(feature);
}

bool fill(GDALDatasetH dataset, const RegionLayer& layer, const std::vector<std::string>& entries,
          const ErrorTrap& trap) {
  const auto create = GDAL(GDALDatasetCreateLayer);
  OGRLayerH regions =
      create(dataset, "regions", crs_from(layer.crs).get(), wkbMultiPolygon, nullptr);
  OGRLayerH classes = create(dataset, "classes", nullptr, wkbNone, nullptr);
  if (regions == nullptr || classes == nullptr) return false;
  GDAL(GDALDatasetStartTransaction)(dataset, /*force=*/FALSE);
  for (size_t i = 0; i < entries.size() && !trap.sprung(); ++i) {
    const Json entry = Json::parse(entries[i]);
    const Json& name = entry.at("region");
    add_row(regions,
            flattened({{"region", name}, {"digest", entry.at("digest")}}, entry.at("landscape")),
            geometry_of(layer.regions.at(i).polygons));
    for (const Json& each : entry.at("classes")) {
      add_row(classes, flattened({{"region", name}, {"class", 0}, {"name", ""}}, each), nullptr);
    }
  }
  return GDAL(GDALDatasetCommitTransaction)(dataset) == OGRERR_NONE;
}

}  // namespace

Result<> write_regions(const std::string& path, const RegionLayer& layer,
                       const std::vector<std::string>& entries) {
  TRY(load_gdal());
  register_all_drivers();
  TRY_ASSIGN(const StagedOutput output, StagedOutput::create(path));
  const ErrorTrap trap;
  Dataset dataset(GDAL(GDALCreate)(GDAL(GDALGetDriverByName)("GPKG"), output.path().c_str(), 0, 0,
                                   0, GDT_Unknown, nullptr));
  const bool is_filled = dataset && fill(dataset.get(), layer, entries, trap);
  dataset.reset();
  if (!is_filled || trap.sprung()) return output.cannot_write(trap.reason());
  return output.publish();
}

}  // namespace patchcensus
