#include "raster/vector/read_regions.h"
#include "raster/files/snapshot.h"

#include <cpl_string.h>
#include <fmt/ranges.h>
#include <algorithm>
#include <chrono>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <set>

#include "base/text.h"
#include "raster/vector/feature.h"
#include "raster/vector/open_layer.h"
#include "raster/vector/region_geometry.h"
#include "raster/vector/zones.h"
#include "regions/geojson.h"
#include "regions/long_edges.h"

namespace patchcensus {
namespace {

// Chords this short lose under a millionth of a circle's area. GDAL's default loses a thousandth.
constexpr double arc_step_degrees = 0.1;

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

std::vector<std::string> fields_of(OGRLayerH layer) {
  OGRFeatureDefnH definition = GDAL(OGR_L_GetLayerDefn)(layer);
  std::vector<std::string> fields(GDAL(OGR_FD_GetFieldCount)(definition));
  for (int i = 0; std::string & field : fields) {
    field = text_of(GDAL(OGR_Fld_GetNameRef)(GDAL(OGR_FD_GetFieldDefn)(definition, i++)));
  }
  return fields;
}

// The bytes as GDAL has them. Empty for a null, and for a negative index.
const char* raw_text(OGRFeatureH feature, int index) {
  return index < 0 ? "" : GDAL(OGR_F_GetFieldAsString)(feature, index);
}

// Whether the user has chosen no field, and no feature has a value in the default one.
bool is_nameless(OGRLayerH layer, const std::string& field) {
  if (field != default_region_field || field == text_of(GDAL(OGR_L_GetFIDColumn)(layer)))
    return false;
  const int index = index_of_field(layer, field);
  if (index < 0) return true;
  bool has_name = false;
  for (Feature each; !has_name && (each = Feature(GDAL(OGR_L_GetNextFeature)(layer)));) {
    has_name = *raw_text(each.get(), index) != '\0';
  }
  GDAL(OGR_L_ResetReading)(layer);
  return !has_name;
}

// Spreadsheets leave rows of bare separators.
bool is_blank_row(OGRFeatureH feature) {
  for (int i = 0; i < GDAL(OGR_F_GetFieldCount)(feature); ++i) {
    if (!trimmed(raw_text(feature, i)).empty()) return false;
  }
  return true;
}

// A GeoPackage's key is no field to OGR, though every other program shows it as one.
Result<std::string> name_of(OGRFeatureH feature, OGRLayerH layer, size_t number,
                            const std::string& field) {
  const int index = index_of_field(layer, field);
  if (index < 0 && field == text_of(GDAL(OGR_L_GetFIDColumn)(layer))) {
    return std::to_string(GDAL(OGR_F_GetFID)(feature));
  }
  if (index >= 0 && GDAL(OGR_F_IsFieldSetAndNotNull)(feature, index) != 0) {
    const OGRFieldType type = GDAL(OGR_Fld_GetType)(GDAL(OGR_F_GetFieldDefnRef)(feature, index));
    if (type == OFTReal) {
      const double value = GDAL(OGR_F_GetFieldAsDouble)(feature, index);
      if (!std::isfinite(value) || std::abs(value) < 0x1p53) return fmt::format("{}", value);
      return fail(Problem::bad_input,
                  "The name of feature {} is a number so long that its last digits are lost ({}); "
                  "store the field '{}' as text.",
                  number, value, field);
    }
    std::string name = text_of(GDAL(OGR_F_GetFieldAsString)(feature, index));
    if (type == OFTDate) std::ranges::replace(name, '/', '-');  // As every client writes a date.
    return name;
  }
  return unnamed_feature(number, field, fields_of(layer));
}

Polygon polygon_from(OGRGeometryH geometry) {
  Polygon polygon;
  for (int i = 0; i < GDAL(OGR_G_GetGeometryCount)(geometry); ++i) {
    OGRGeometryH line = GDAL(OGR_G_GetGeometryRef)(geometry, i);
    Ring& ring = polygon.emplace_back(GDAL(OGR_G_GetPointCount)(line));
    if (ring.empty()) continue;
    GDAL(OGR_G_GetPoints)(line, &ring[0].x, sizeof(Vertex), &ring[0].y, sizeof(Vertex), nullptr, 0);
    if (ring.front() != ring.back()) ring.push_back(ring.front());  // KML is often written so.
  }
  return polygon;
}

std::optional<Vertex> point_from(OGRGeometryH geometry) {
  if (geometry != nullptr && GDAL(OGR_G_GetGeometryCount)(geometry) == 1) {
    return point_from(GDAL(OGR_G_GetGeometryRef)(geometry, 0));  // Such as a multipoint.
  }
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
    return point ? gatherer.add(name, *point)
                 : gatherer.add_flawed(name, not_a_point(name).value());
  }
  std::vector<Polygon> polygons;
  const Result<> added = add_polygons(GDAL(OGR_F_GetGeometryRef)(feature), name, polygons);
  return added ? gatherer.add(name, std::move(polygons)) : gatherer.add_flawed(name, added.error());
}

std::string warning_of_encoding(const std::string& path) {
  return fmt::format(
      "The names in {} are not in UTF-8, so they are read in the encoding Latin-1; if they look "
      "wrong, save the file in UTF-8, or put a shapefile's encoding, such as GBK, in a .cpg file.",
      path);
}

Result<RegionLayer> read_layer(const std::string& path, const std::string& field,
                               const std::string& layer_name, Features kind,
                               RegionAttributes* attributes, Flawed flawed) {
  register_all_drivers();
  const ErrorTrap trap;
  RegionFile source;
  TRY_ASSIGN(OGRLayerH layer, open_layer(source, path, field, layer_name, trap));
  if (std::string_view(GDAL(OGR_L_GetName)(layer)) == zones_layer && field != default_region_field)
    return zones_have_no_field();
  const int name_index = index_of_field(layer, field);
  TRY(source.check_not_rewritten(layer, name_index));
  const bool is_numbered = is_nameless(layer, field);
  const bool is_csv = source.driver() == "CSV";
  bool is_utf8 = true;
  RegionGatherer gatherer(flawed);
  size_t number = 0;
  while (const Feature feature{GDAL(OGR_L_GetNextFeature)(layer)}) {
    if (is_csv && is_blank_row(feature.get())) continue;
    ++number;
    TRY_ASSIGN(const std::string name,
               is_numbered ? std::to_string(number) : name_of(feature.get(), layer, number, field));
    is_utf8 &= GDAL(CPLIsUTF8)(raw_text(feature.get(), name_index), -1) != 0;
    TRY(add_shape(name, feature.get(), kind, gatherer));
    if (attributes != nullptr) add_attributes(name, feature.get(), *attributes);
  }
  if (trap.sprung()) return unreadable_regions(path, trap);
  TRY(source.check_count(number, path));
  if (attributes != nullptr && source.is_json()) find_dates(*attributes);
  RegionLayer found{crs_of_layer(layer)};
  TRY_ASSIGN(found.regions, gatherer.finish());
  if (std::string_view(GDAL(OGR_L_GetName)(layer)) == zones_layer) {
    for (Region& zone : found.regions) zone.is_merged = false;  // Its parts need no warning.
    cut_long_edges(found.regions);
    for (const std::string& each : Snapshot::current()->warnings())
      found.warnings.push_back(fmt::format("The zones {}: {}", path, each));
  }
  if (!is_utf8) found.warnings.push_back(warning_of_encoding(path));
  if (const auto fields = fields_of(layer); is_numbered && number > 1 && !fields.empty()) {
    found.warnings.push_back(
        fmt::format("The features have no names, so they are numbered from 1; to name them, choose "
                    "a --region-field among: {}.",
                    fmt::join(fields, ", ")));
  }
  return found;
}

// Empty if it is longer, or no file on this machine.
std::string local_text(const std::string& path, uintmax_t most_bytes) {
  std::error_code error;
  const uintmax_t bytes = std::filesystem::file_size(path, error);
  std::string text(error || bytes > most_bytes ? 0 : bytes, '\0');
  if (!std::ifstream(path).read(text.data(), std::ssize(text))) return "";
  return text;
}

// Python and R write such a file, in the form in which they would send it to a cluster.
Result<RegionLayer> read_clients_shapes(const std::string& path, const std::string& field,
                                        Features kind, Flawed flawed) {
  const std::string text = local_text(path, UINTMAX_MAX);
  TRY_ASSIGN(const JsonView all, JsonView::of_object(text));
  return regions_from_geojson(all, field, kind, Nameless::refused, flawed, max_regions_in_a_set);
}

// Loading GDAL takes several times as long as the census of a few plots. So a short file that keeps
// to the letter of GeoJSON, with a text for each name or no attributes, is read as the API reads
// it.
std::optional<RegionLayer> read_plain_geojson(const std::string& path, const std::string& field,
                                              Features kind) {
  if (!path.ends_with("json")) return std::nullopt;
  const std::string text = local_text(path, 16 << 20);
  const auto all = JsonView::of_object(text);
  if (!all || text.find("\\u0000") != text.npos) return std::nullopt;
  const JsonView crs = (*all)["crs"];
  if (!crs.is_null() && !crs["properties"]["name"].string().ends_with(":CRS84"))
    return std::nullopt;
  std::vector<JsonView> features;
  for (const JsonView feature : (*all)["features"]) features.push_back(feature);
  if (features.empty()) features.push_back(*all);
  for (const JsonView feature : features) {
    const auto [type, id, properties] = feature.members<3>({"type", "id", "properties"});
    const bool is_bare = id.is_null() && properties.begin() == properties.end();
    if (type.string() != "Feature" || (!is_bare && properties[field].string().empty()))
      return std::nullopt;
  }
  auto layer = regions_from_geojson(*all, field, kind, Nameless::numbered);
  if (!layer) return std::nullopt;
  layer->crs = "EPSG:4326";
  return std::move(*layer);
}

}  // namespace

// Without a snapshot, a disk's error in a CSV file would look like its end.
Result<RegionLayer> read_regions(const std::string& path, const std::string& field,
                                 const std::string& layer_name, Features kind,
                                 const std::vector<std::string>& outputs,
                                 RegionAttributes* attributes, Flawed flawed) {
  if (path.ends_with(".shapes")) return read_clients_shapes(path, field, kind, flawed);
  if (outputs.empty() && attributes == nullptr && layer_name.empty()) {
    if (auto layer = read_plain_geojson(path, field, kind)) return std::move(*layer);
  }
  TRY_ASSIGN(const auto files, Snapshot::of(path, {.outputs = outputs}));
  return files->run([&] { return read_layer(path, field, layer_name, kind, attributes, flawed); });
}

Json RegionAttributes::of_region(const std::string& name) const {
  const auto found = values.find(name);
  return found != values.end() ? found->second : Json(std::vector<Json>(fields.size()));
}

}  // namespace patchcensus
