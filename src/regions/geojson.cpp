#include "regions/geojson.h"

#include <fmt/format.h>
#include <span>

#include "base/in_parallel.h"
#include "base/json.h"
#include "base/text.h"
#include "base/valid_text.h"
#include "net/base64.h"
#include "regions/threads_for_vertices.h"
#include "regions/wkb.h"

namespace patchcensus {
namespace {

constexpr size_t max_crs_bytes = 1 << 16;
constexpr size_t fields_listed = 20;
constexpr size_t longest_quotation = 60;
constexpr size_t features_at_once = 4096;

// GDAL names a CRS with heights like urn:ogc:def:crs,crs:EPSG::32632,crs:EPSG::5773.
std::string without_heights(const std::string& name) {
  constexpr std::string_view compound = "urn:ogc:def:crs,";
  const size_t last = name.rfind(",crs:");
  if (!name.starts_with(compound) || last == name.npos || last < compound.size()) return name;
  return name.substr(compound.size(), last - compound.size());
}

Result<std::string> crs_named_in(JsonView crs) {
  std::string name = crs["properties"]["name"].string();
  if (name == "map") return "";
  if (name.find('[') != name.npos && name.size() <= max_crs_bytes) {
    return is_stand_in_for_no_crs(name) ? "" : name;
  }
  name = without_heights(name);
  if (crs.is_null() || name.ends_with("CRS84")) return std::string(lon_lat_crs);
  const auto code = parse_number<uint32_t>(name.substr(name.find_last_of(":/") + 1));
  const bool is_one_code = name.find_first_of(",+&") == name.npos;
  for (const char* authority : {"EPSG", "ESRI"}) {
    if (code && is_one_code && name.find(authority) != std::string::npos) {
      return fmt::format("{}:{}", authority, *code);
    }
  }
  return fail(Problem::bad_input,
              "The regions' \"crs\" must be named like EPSG:5070, by WKT, or \"map\" for the "
              "map's own coordinates; leave it out for longitude and latitude.");
}

// Each ring is checked at once and empty polygons are dropped, so that "[]," takes no memory.
Result<> add_polygon(JsonView rings, const std::string& name, std::vector<Polygon>& polygons) {
  if (!rings.is_array()) return invalid_polygon(name, "it is not a list of rings");
  Polygon polygon;
  for (const JsonView positions : rings) {
    if (!positions.is_array()) return invalid_polygon(name, "a ring is not a list of vertices");
    Ring& ring = polygon.emplace_back();
    for (const JsonView position : positions) {
      const auto vertex = position.first_two_numbers();
      if (!vertex) return invalid_polygon(name, "a vertex is not a pair of numbers");
      ring.push_back({vertex->front(), vertex->back()});
    }
    ring.shrink_to_fit();
    TRY(check_ring(name, ring));
  }
  if (!polygon.empty()) polygons.push_back(std::move(polygon));
  return {};
}

bool is_point_or_line(std::string_view type) {
  if (type.starts_with("Multi")) type.remove_prefix(5);
  return type == "Point" || type == "LineString";
}

Result<> add_polygons(JsonView geometry, const std::string& name, std::vector<Polygon>& polygons) {
  const std::string type = geometry["type"].string();
  if (type == "Polygon") return add_polygon(geometry["coordinates"], name, polygons);
  if (type == "WKB") return add_wkb(from_base64(geometry["base64"].string()), name, polygons);
  if (type == "MultiPolygon") {
    const JsonView parts = geometry["coordinates"];
    if (!parts.is_array()) return invalid_polygon(name, "it is not a list of polygons");
    for (const JsonView rings : parts) TRY(add_polygon(rings, name, polygons));
  } else if (type == "GeometryCollection") {
    // Points and lines beside a polygon, such as a label or a repaired spike, hold no cells.
    const size_t before = polygons.size();
    std::string skipped;
    for (const JsonView part : geometry["geometries"]) {
      if (const std::string kind = part["type"].string(); is_point_or_line(kind)) {
        skipped = kind;
      } else {
        TRY(add_polygons(part, name, polygons));
      }
    }
    if (!skipped.empty() && polygons.size() == before) return not_a_polygon(name, skipped);
  } else if (!geometry.is_null()) {
    return not_a_polygon(name, type.empty() ? "value" : type.substr(0, longest_quotation));
  }
  return {};
}

// As in OGR, a feature's own id serves where it has no property of that name.
Result<std::string> name_of(JsonView feature, size_t number, const std::string& field) {
  const JsonView properties = feature["properties"];
  const auto property = properties.find(field);
  const JsonView value = !property && field == "id" ? feature["id"] : property.value_or(JsonView());
  if (value.is_string()) return value.string();
  if (value.number() && value.text().find_first_of(".eE") != std::string_view::npos) {
    return fmt::format("{}", value.number().value_or(0));
  }
  if (!value.is_null() && !value.is_array() && !value.is_object()) return std::string(value.text());
  std::vector<std::string> fields;
  for (auto each = properties.begin(); each != properties.end() && fields.size() < fields_listed;
       ++each) {
    fields.push_back(each.key().string().substr(0, longest_quotation));
  }
  return unnamed_feature(number, field, fields);
}

// So a feature that was drawn in a web tool needs no name.
bool has_no_name(JsonView feature) {
  return feature["properties"][default_region_field].is_null();
}

// `field` is empty if the features are numbered.
Result<Region> region_from(JsonView feature, size_t number, const std::string& field,
                           Features kind) {
  Region region;
  TRY_ASSIGN(region.name, field.empty() ? std::to_string(number) : name_of(feature, number, field));
  const JsonView geometry = feature["geometry"];
  const std::string type = geometry["type"].string();
  if (type == "Invalid")
    region.flaw = valid_text(geometry["reason"].string().substr(0, max_flaw_bytes));
  if (!region.flaw.empty()) return region;
  if (kind == Features::polygons) {
    const Result<> added = add_polygons(geometry, region.name, region.polygons);
    if (!added) mark_as_flawed(region, added.error().message);
    return region;
  }
  JsonView place = type == "Point" ? geometry["coordinates"] : JsonView();
  if (const JsonView parts = geometry["coordinates"]; type == "MultiPoint" && parts.is_array()) {
    if (auto part = parts.begin(); part != parts.end()) {
      if (const JsonView first = *part; ++part == parts.end()) place = first;
    }
  }
  const auto point = place.first_two_numbers();
  if (point) {
    region.disc = Disc{{point->front(), point->back()}};
  } else {
    mark_as_flawed(region, not_a_point(region.name).value().message);
  }
  return region;
}

// They are read side by side and gathered in order, so the first flaw is the one reported.
Result<> add_features(std::span<const JsonView> features, size_t first_number,
                      const std::string& field, Features kind, RegionGatherer& gatherer) {
  size_t bytes = 0;
  for (const JsonView feature : features) bytes += feature.text().size();
  std::vector<Result<Region>> regions(features.size());
  in_parallel(threads_for_vertices(bytes / usual_bytes_per_vertex), features.size(),
              [&](auto next) {
                while (const auto i = next())
                  regions[*i] = region_from(features[*i], first_number + *i, field, kind);
              });
  for (Result<Region>& region : regions) {
    if (!region) return fail(region.error());  // TRY would copy its polygons.
    TRY(!region->flaw.empty()
            ? gatherer.add_flawed(region->name, {Problem::bad_input, region->flaw})
        : region->disc ? gatherer.add(region->name, region->disc->centre)
                       : gatherer.add(region->name, std::move(region->polygons)));
  }
  return {};
}

void append_polygon(const Polygon& polygon, std::string& text) {
  for (const Ring& ring : polygon) {
    text += &ring == polygon.data() ? "[" : ",";
    for (const Vertex& v : ring) {
      fmt::format_to(std::back_inserter(text), "{}[{},{}]", &v == ring.data() ? '[' : ',', v.x,
                     v.y);
    }
    text += ']';
  }
  text += ']';
}

std::string quoted(const std::string& text) {
  return Json(text).dump(-1, ' ', false, Json::error_handler_t::replace);
}

void append_feature(const std::string& field, const Region& region, Geometries form,
                    std::string& text) {
  const std::span polygons = region.polygons;
  text += fmt::format(R"({{"type":"Feature","properties":{{{}:{}}},)", quoted(field),
                      quoted(region.name));
  if (!region.flaw.empty()) {
    text += fmt::format(R"("geometry":{{"type":"Invalid","reason":{}}}}})", quoted(region.flaw));
    return;
  }
  if (const auto& point = region.disc) {
    text += fmt::format(R"("geometry":{{"type":"Point","coordinates":[{},{}]}}}})", point->centre.x,
                        point->centre.y);
    return;
  }
  if (form == Geometries::wkb) {
    text += R"("geometry":{"type":"WKB","base64":")";
    text.append(to_base64(to_wkb(polygons))).append("\"}}");
    return;
  }
  text += R"("geometry":{"type":"MultiPolygon","coordinates":[)";
  for (const Polygon& polygon : polygons) {
    if (&polygon != polygons.data()) text += ',';
    append_polygon(polygon, text);
  }
  text += "]}}";
}

}  // namespace

Result<std::string> crs_of_geojson(JsonView crs) {
  return crs_named_in(crs);
}

Result<> add_geojson_polygons(JsonView geometry, const std::string& name,
                              std::vector<Polygon>& polygons) {
  return add_polygons(geometry, name, polygons);
}

bool is_stand_in_for_no_crs(std::string_view wkt) {
  return wkt.substr(wkt.find('[') + 1).starts_with("\"Undefined ");
}

Result<RegionLayer> regions_from_geojson(JsonView geojson, std::string field, Features kind,
                                         Nameless nameless, Flawed flawed, size_t most) {
  const auto [type_value, listed, crs] = geojson.members<3>({"type", "features", "crs"});
  const std::string type = type_value.string();
  const JsonView features = type == "FeatureCollection" ? listed : JsonView();
  if (type != "Feature" && !features.is_array()) {
    return fail(Problem::bad_input, "The regions must be a GeoJSON FeatureCollection.");
  }
  RegionLayer layer;
  TRY_ASSIGN(layer.crs, crs_named_in(crs));
  bool is_numbered = nameless == Nameless::numbered && field == default_region_field &&
                     (type != "Feature" || has_no_name(geojson));
  for (auto each = features.begin(); is_numbered && each != features.end(); ++each) {
    is_numbered = has_no_name(*each);
  }
  if (is_numbered) field.clear();
  RegionGatherer gatherer(flawed);
  if (type == "Feature") TRY(add_features({&geojson, 1}, 1, field, kind, gatherer));
  auto next = features.begin();
  for (size_t number = 1; next != features.end(); number += features_at_once) {
    std::vector<JsonView> batch;
    for (; next != features.end() && batch.size() < features_at_once; ++next)
      batch.push_back(*next);
    TRY(add_features(batch, number, field, kind, gatherer));
    if (gatherer.size() > most) TRY(check_region_count(gatherer.size()));
  }
  TRY_ASSIGN(layer.regions, gatherer.finish());
  return layer;
}

std::string to_geojson(const RegionLayer& layer, const std::string& field, Geometries form) {
  std::string text = fmt::format(
      R"({{"type":"FeatureCollection","crs":{{"type":"name","properties":{{"name":{}}}}},"features":[)",
      quoted(layer.crs.empty() ? "map" : layer.crs));
  for (const Region& region : layer.regions) {
    if (&region != layer.regions.data()) text += ",\n";
    append_feature(field, region, form, text);
    if (region.is_merged) append_feature(field, {region.name}, form, text.append(",\n"));
  }
  text += "]}";
  return text;
}

}  // namespace patchcensus
