#include "regions/geojson.h"

#include <fmt/format.h>
#include <algorithm>

#include "base/text.h"

namespace patchcensus {
namespace {

constexpr int max_depth = 32;
constexpr size_t fields_listed = 20;
constexpr size_t longest_quotation = 60;

bool is_too_deep(std::string_view text) {
  int depth = 0;
  bool quoted = false;
  for (size_t i = 0; i < text.size() && depth <= max_depth; ++i) {
    const char letter = text[i];
    if (letter == '\\') ++i;
    if (letter == '"') quoted = !quoted;
    if (!quoted && (letter == '[' || letter == '{')) ++depth;
    if (!quoted && (letter == ']' || letter == '}')) --depth;
  }
  return depth > max_depth;
}

// Null if there is none.
const LargeJson& member(const LargeJson& object, const std::string& key) {
  static const LargeJson none;
  const auto found = object.find(key);
  return found == object.end() ? none : *found;
}

std::string text_at(const LargeJson& object, const std::string& key) {
  const LargeJson& value = member(object, key);
  return value.is_string() ? value.get<std::string>() : "";
}

Result<std::string> crs_named_in(const LargeJson& geojson, const std::string& map_wkt) {
  const LargeJson& crs = member(geojson, "crs");
  const std::string name = text_at(member(crs, "properties"), "name");
  if (name == "map" || (name == map_wkt && !name.empty())) return "";
  if (crs.is_null() || name.ends_with("CRS84")) return std::string(lon_lat_crs);
  const auto code = parse_number<uint32_t>(name.substr(name.find_last_of(":/") + 1));
  for (const char* authority : {"EPSG", "ESRI"}) {
    if (code && name.find(authority) != std::string::npos) {
      return fmt::format("{}:{}", authority, *code);
    }
  }
  return fail(Problem::bad_input,
              "The regions' \"crs\" must be named like EPSG:5070, or \"map\" for the map's own "
              "coordinates; leave it out for longitude and latitude.");
}

Result<Polygon> polygon_from(const LargeJson& rings, const std::string& name) {
  if (!rings.is_array()) return invalid_polygon(name, "it is not a list of rings");
  Polygon polygon;
  for (const LargeJson& positions : rings) {
    if (!positions.is_array()) return invalid_polygon(name, "a ring is not a list of vertices");
    Ring& ring = polygon.emplace_back();
    ring.reserve(positions.size());
    for (const LargeJson& at : positions) {
      if (!at.is_array() || at.size() < 2 || !at[0].is_number() || !at[1].is_number()) {
        return invalid_polygon(name, "a vertex is not a pair of numbers");
      }
      ring.push_back({at[0].get<double>(), at[1].get<double>()});
    }
  }
  return polygon;
}

Result<> add_polygons(const LargeJson& geometry, const std::string& name,
                      std::vector<Polygon>& polygons) {
  const std::string type = text_at(geometry, "type");
  const LargeJson& coordinates = member(geometry, "coordinates");
  if (type == "Polygon") {
    TRY_ASSIGN(polygons.emplace_back(), polygon_from(coordinates, name));
  } else if (type == "MultiPolygon") {
    if (!coordinates.is_array()) return invalid_polygon(name, "it is not a list of polygons");
    for (const LargeJson& rings : coordinates) {
      TRY_ASSIGN(polygons.emplace_back(), polygon_from(rings, name));
    }
  } else if (type == "GeometryCollection") {
    for (const LargeJson& part : member(geometry, "geometries")) {
      TRY(add_polygons(part, name, polygons));
    }
  } else if (!geometry.is_null()) {
    return not_a_polygon(name, type.empty() ? "value" : type.substr(0, longest_quotation));
  }
  return {};
}

// As in OGR, a feature's own id serves where it has no property of that name.
Result<std::string> name_of(const LargeJson& feature, size_t number, const std::string& field) {
  const LargeJson& properties = member(feature, "properties");
  const LargeJson& value = field == "id" && !properties.contains(field) ? member(feature, "id")
                                                                        : member(properties, field);
  if (value.is_string()) return value.get<std::string>();
  if (value.is_number_float()) return fmt::format("{}", value.get<double>());
  if (value.is_number() || value.is_boolean()) return value.dump();
  std::vector<std::string> fields;
  for (const auto& property : properties.items()) {
    if (fields.size() < fields_listed) {
      fields.push_back(property.key().substr(0, longest_quotation));
    }
  }
  return unnamed_feature(number, field, fields);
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
  return LargeJson(text).dump(-1, ' ', false, LargeJson::error_handler_t::replace);
}

}  // namespace

Result<LargeJson> parse_large_json(std::string_view text) {
  if (is_too_deep(text)) {
    return fail(Problem::bad_input, "The body may have {} levels at most.", max_depth);
  }
  LargeJson parsed = LargeJson::parse(text, nullptr, false);
  if (!parsed.is_object()) return fail(Problem::bad_input, "The body must be a JSON object.");
  return parsed;
}

uint64_t bytes_when_parsed(std::string_view text) {
  const auto count = [&](char letter) { return std::ranges::count(text, letter); };
  return text.size() + 16 * count(',') + 64 * count('[') + 80 * count('{') + 48 * count(':') +
         32 * count('"');
}

Result<RegionLayer> regions_from_geojson(const LargeJson& geojson, const std::string& field,
                                         const std::string& map_wkt) {
  const std::string type = text_at(geojson, "type");
  const LargeJson alone = type == "Feature" ? LargeJson::array({geojson}) : LargeJson();
  const LargeJson& features = type == "FeatureCollection" ? member(geojson, "features") : alone;
  if (!features.is_array()) {
    return fail(Problem::bad_input, "The regions must be a GeoJSON FeatureCollection.");
  }
  RegionLayer layer;
  TRY_ASSIGN(layer.crs, crs_named_in(geojson, map_wkt));
  RegionGatherer gatherer;
  for (size_t i = 0; i < features.size(); ++i) {
    TRY_ASSIGN(const std::string name, name_of(features[i], i + 1, field));
    std::vector<Polygon> polygons;
    TRY(add_polygons(member(features[i], "geometry"), name, polygons));
    TRY(gatherer.add(name, std::move(polygons)));
  }
  TRY_ASSIGN(layer.regions, gatherer.finish());
  return layer;
}

std::string to_geojson(const RegionLayer& layer, const std::string& field) {
  std::string text = fmt::format(
      R"({{"type":"FeatureCollection","crs":{{"type":"name","properties":{{"name":{}}}}},"features":[)",
      quoted(layer.crs.empty() ? "map" : layer.crs));
  for (const Region& region : layer.regions) {
    if (&region != layer.regions.data()) text += ",\n";
    text += fmt::format(R"({{"type":"Feature","properties":{{{}:{}}},)", quoted(field),
                        quoted(region.name));
    text += R"("geometry":{"type":"MultiPolygon","coordinates":[)";
    for (const Polygon& polygon : region.polygons) {
      if (&polygon != region.polygons.data()) text += ',';
      append_polygon(polygon, text);
    }
    text += "]}}";
  }
  return text + "]}";
}

}  // namespace patchcensus
