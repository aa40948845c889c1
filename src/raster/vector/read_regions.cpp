#include "raster/vector/read_regions.h"
#include "raster/files/snapshot.h"

#include <fmt/format.h>
#include <algorithm>
#include <chrono>
#include <set>

#include "base/text.h"
#include "raster/vector/drivers.h"
#include "raster/vector/feature.h"
#include "raster/vector/region_file.h"
#include "raster/vector/region_geometry.h"
#include "regions/geojson.h"

namespace patchcensus {
namespace {

// Chords this short lose under a millionth of a circle's area. GDAL's default loses a thousandth.
constexpr double arc_step_degrees = 0.1;

Result<OGRLayerH> choose_layer(GDALDatasetH dataset, const std::string& path,
                               const std::string& wanted) {
  std::vector<std::string> names;
  std::vector<OGRLayerH> fitting;
  for (int i = 0; i < GDAL(GDALDatasetGetLayerCount)(dataset); ++i) {
    OGRLayerH layer = GDAL(GDALDatasetGetLayer)(dataset, i);
    if (GDAL(OGR_L_GetGeomType)(layer) == wkbNone) continue;
    names.push_back(text_of(GDAL(OGR_L_GetName)(layer)));
    // In what --regions-out writes, the layer of each class only repeats the regions.
    if (wanted.empty() && names[0] == "regions" && names.back().starts_with("class_")) continue;
    if (wanted.empty() || wanted == names.back()) fitting.push_back(layer);
  }
  if (fitting.size() == 1) return fitting.front();
  if (names.empty()) return fail(Problem::bad_input, "{} holds no polygons; check the file.", path);
  return fail(Problem::bad_input, "Choose a layer of {} with --region-layer, among: {}.", path,
              fmt::join(names, ", "));
}

std::string crs_of_layer(OGRLayerH layer) {
  OGRSpatialReferenceH crs = GDAL(OGR_L_GetSpatialRef)(layer);
  const std::string wkt = crs != nullptr ? wkt_of(crs) : "";
  return is_stand_in_for_no_crs(wkt) ? "" : wkt;
}

// OGR ignores case, but GeoJSON may have both NAME and name. Negative if there is none.
int index_of_field(OGRLayerH layer, const std::string& name) {
  OGRFeatureDefnH fields = GDAL(OGR_L_GetLayerDefn)(layer);
  for (int i = 0; i < GDAL(OGR_FD_GetFieldCount)(fields); ++i) {
    if (GDAL(OGR_Fld_GetNameRef)(GDAL(OGR_FD_GetFieldDefn)(fields, i)) == name) return i;
  }
  return GDAL(OGR_FD_GetFieldIndex)(fields, name.c_str());
}

// A GeoPackage's key is no field to OGR, though every other program shows it as one.
Result<std::string> name_of(OGRFeatureH feature, OGRLayerH layer, size_t number,
                            const std::string& field) {
  const int index = index_of_field(layer, field);
  if (index < 0 && field == text_of(GDAL(OGR_L_GetFIDColumn)(layer))) {
    return std::to_string(GDAL(OGR_F_GetFID)(feature));
  }
  const auto definition = [&](int i) { return GDAL(OGR_F_GetFieldDefnRef)(feature, i); };
  if (index >= 0 && GDAL(OGR_F_IsFieldSetAndNotNull)(feature, index) != 0) {
    const OGRFieldType type = GDAL(OGR_Fld_GetType)(definition(index));
    if (type == OFTReal) return fmt::format("{}", GDAL(OGR_F_GetFieldAsDouble)(feature, index));
    std::string name = text_of(GDAL(OGR_F_GetFieldAsString)(feature, index));
    if (type == OFTDate) std::ranges::replace(name, '/', '-');  // As every client writes a date.
    return name;
  }
  std::vector<std::string> fields(GDAL(OGR_F_GetFieldCount)(feature));
  for (int i = 0; std::cmp_less(i, fields.size()); ++i) {
    fields[i] = text_of(GDAL(OGR_Fld_GetNameRef)(definition(i)));
  }
  return unnamed_feature(number, field, fields);
}

Polygon polygon_from(OGRGeometryH geometry) {
  Polygon polygon;
  for (int i = 0; i < GDAL(OGR_G_GetGeometryCount)(geometry); ++i) {
    OGRGeometryH line = GDAL(OGR_G_GetGeometryRef)(geometry, i);
    Ring& ring = polygon.emplace_back(GDAL(OGR_G_GetPointCount)(line));
    if (ring.empty()) continue;
    GDAL(OGR_G_GetPoints)(line, &ring[0].x, sizeof(Vertex), &ring[0].y, sizeof(Vertex), nullptr, 0);
  }
  return polygon;
}

std::optional<Vertex> point_from(OGRGeometryH geometry) {
  if (geometry == nullptr || GDAL(OGR_G_IsEmpty)(geometry) != 0 ||
      GDAL(OGR_GT_Flatten)(GDAL(OGR_G_GetGeometryType)(geometry)) != wkbPoint) {
    return std::nullopt;
  }
  return Vertex{GDAL(OGR_G_GetX)(geometry, 0), GDAL(OGR_G_GetY)(geometry, 0)};
}

bool has_area(OGRGeometryH geometry) {
  return GDAL(OGR_G_GetDimension)(geometry) == 2;
}

Result<> add_polygons(OGRGeometryH geometry, const std::string& name,
                      std::vector<Polygon>& polygons) {
  if (geometry == nullptr || GDAL(OGR_G_IsEmpty)(geometry) != 0) return {};
  const auto type = GDAL(OGR_GT_Flatten)(GDAL(OGR_G_GetGeometryType)(geometry));
  if (type == wkbPolygon) {
    polygons.push_back(polygon_from(geometry));
  } else if (type == wkbCurvePolygon) {
    const Geometry straight(GDAL(OGR_G_GetLinearGeometry)(geometry, arc_step_degrees, nullptr));
    if (!straight) return invalid_polygon(name, "its arcs cannot be followed");
    polygons.push_back(polygon_from(straight.get()));
  } else if (type == wkbMultiPolygon || type == wkbMultiSurface || type == wkbGeometryCollection) {
    const bool has_polygons = has_area(geometry);
    for (int i = 0; i < GDAL(OGR_G_GetGeometryCount)(geometry); ++i) {
      // Points and lines beside a polygon, such as a label or a repaired spike, hold no cells.
      OGRGeometryH part = GDAL(OGR_G_GetGeometryRef)(geometry, i);
      if (has_area(part) || !has_polygons) TRY(add_polygons(part, name, polygons));
    }
  } else {
    return not_a_polygon(name, text_of(GDAL(OGRGeometryTypeToName)(type)));
  }
  return {};
}

// Dates and lists come as text.
Json value_of(OGRFeatureH feature, int index, OGRFieldType type) {
  if (GDAL(OGR_F_IsFieldSetAndNotNull)(feature, index) == 0) return nullptr;
  if (type == OFTReal) return GDAL(OGR_F_GetFieldAsDouble)(feature, index);
  if (type == OFTInteger || type == OFTInteger64)
    return GDAL(OGR_F_GetFieldAsInteger64)(feature, index);
  return text_of(GDAL(OGR_F_GetFieldAsString)(feature, index));
}

RegionAttributes::Field field_of(OGRFeatureH feature, int index) {
  OGRFieldDefnH field = GDAL(OGR_F_GetFieldDefnRef)(feature, index);
  const std::string name = text_of(GDAL(OGR_Fld_GetNameRef)(field));
  const OGRFieldType type = GDAL(OGR_Fld_GetType)(field);
  if (!std::set{OFTInteger, OFTInteger64, OFTReal, OFTDate, OFTDateTime}.contains(type))
    return {name};
  return {name, type, GDAL(OGR_Fld_GetSubType)(field)};
}

bool is_iso_date(const std::string& text) {
  if (text.size() != 10 || text[4] != '-' || text[7] != '-') return false;
  const auto part = [&](size_t at, size_t digits) {
    return parse_number<uint16_t>(text.substr(at, digits)).value_or(0);
  };
  return part(0, 4) > 0 && (std::chrono::year(part(0, 4)) / part(5, 2) / part(8, 2)).ok();
}

// JSON has no type for dates, so a column counts as such if all its values are like 2020-01-31.
void find_dates(RegionAttributes& all) {
  for (size_t i = 0; i < all.fields.size(); ++i) {
    size_t dates = 0;
    size_t others = 0;
    for (const auto& [name, values] : all.values) {
      const Json& value = values.at(i);
      if (value.is_null()) continue;
      ++(value.is_string() && is_iso_date(value) ? dates : others);
    }
    if (dates > 0 && others == 0) all.fields[i].type = OFTDate;
  }
}

void add_attributes(const std::string& name, OGRFeatureH feature, RegionAttributes& all) {
  const auto [entry, is_new] = all.values.try_emplace(name, Json::array());
  for (int i = 0; i < GDAL(OGR_F_GetFieldCount)(feature); ++i) {
    if (std::cmp_equal(i, all.fields.size())) all.fields.push_back(field_of(feature, i));
    const Json value = value_of(feature, i, all.fields[i].type);
    entry->second[i] = is_new || entry->second[i] == value ? value : Json();
  }
}

Result<> add_shape(const std::string& name, OGRFeatureH feature, Features kind,
                   RegionGatherer& gatherer) {
  if (kind == Features::points) {
    const auto point = point_from(GDAL(OGR_F_GetGeometryRef)(feature));
    return point ? gatherer.add(name, *point) : not_a_point(name);
  }
  std::vector<Polygon> polygons;
  TRY(add_polygons(GDAL(OGR_F_GetGeometryRef)(feature), name, polygons));
  return gatherer.add(name, std::move(polygons));
}

Result<RegionLayer> read_layer(const std::string& path, const std::string& field,
                               const std::string& layer_name, Features kind,
                               RegionAttributes* attributes) {
  register_all_drivers();
  const ErrorTrap trap;
  const auto unreadable = [&] {
    return fail(Problem::bad_input, "{} cannot be read as regions ({}); check it with ogrinfo.",
                path, trap.reason());
  };
  RegionFile source;
  TRY_ASSIGN(GDALDatasetH dataset, source.open(path, field));
  if (const std::filesystem::path file = path; dataset == nullptr && file.has_extension() &&
                                               vector_driver_for(file, GDAL_DCAP_OPEN) == nullptr) {
    return fail(Problem::bad_input,
                "{} cannot be read as regions, because the GDAL in use has no driver for {} files "
                "of polygons; convert it to a GeoPackage, or in Python pass a GeoDataFrame.",
                path, file.extension().string());
  }
  if (dataset == nullptr) return unreadable();
  TRY_ASSIGN(OGRLayerH layer, choose_layer(dataset, path, layer_name));
  TRY(source.check_not_rewritten(layer, index_of_field(layer, field)));
  RegionGatherer gatherer;
  size_t number = 0;
  while (const Feature feature{GDAL(OGR_L_GetNextFeature)(layer)}) {
    TRY_ASSIGN(const std::string name, name_of(feature.get(), layer, ++number, field));
    TRY(add_shape(name, feature.get(), kind, gatherer));
    if (attributes != nullptr) add_attributes(name, feature.get(), *attributes);
  }
  if (trap.sprung()) return unreadable();
  TRY(source.check_count(number, path));
  if (attributes != nullptr && source.is_json()) find_dates(*attributes);
  TRY_ASSIGN(auto regions, gatherer.finish());
  return RegionLayer{crs_of_layer(layer), std::move(regions)};
}

}  // namespace

// Without a snapshot, a disk's error in a CSV file would look like its end.
Result<RegionLayer> read_regions(const std::string& path, const std::string& field,
                                 const std::string& layer_name, Features kind,
                                 const std::vector<std::string>& outputs,
                                 RegionAttributes* attributes) {
  TRY_ASSIGN(const auto files, Snapshot::of(path, {.outputs = outputs}));
  return files->run([&] { return read_layer(path, field, layer_name, kind, attributes); });
}

Json RegionAttributes::of_region(const std::string& name) const {
  const auto found = values.find(name);
  return found != values.end() ? found->second : Json(std::vector<Json>(fields.size()));
}

}  // namespace patchcensus
