#include "regions/geojson.h"

#include <fmt/format.h>
#include <span>

#include "base/json.h"
#include "base/text.h"

namespace patchcensus {
namespace {

constexpr size_t max_crs_bytes = 1 << 16;
constexpr size_t fields_listed = 20;
constexpr size_t longest_quotation = 60;

Result<std::string> crs_named_in(JsonView crs) {
  const std::string name = crs["properties"]["name"].string();
  if (name == "map") return "";
  if (name.find('[') != name.npos && name.size() <= max_crs_bytes) return name;
  if (crs.is_null() || name.ends_with("CRS84")) return std::string(lon_lat_crs);
  const auto code = parse_number<uint32_t>(name.substr(name.find_last_of(":/") + 1));
  for (const char* authority : {"EPSG", "ESRI"}) {
    if (code && name.find(authority) != std::string::npos) {
      return fmt::format("{}:{}", authority, *code);
    }
  }
  return fail(Problem::bad_input,
              "The regions' \"crs\" must be named like EPSG:5070, by WKT, or \"map\" for the "
              "map's own coordinates; leave it out for longitude and latitude.");
}

std::optional<Vertex> vertex_from(JsonView position) {
  auto value = position.begin();
  if (!position.is_array() || value == position.end()) return std::nullopt;
  const auto x = (*value).number();
  const auto y = ++value == position.end() ? std::nullopt : (*value).number();
  if (x && y) return Vertex{*x, *y};
  return std::nullopt;
}

// Each ring is checked at once and empty polygons are dropped, so that "[]," takes no memory.
Result<> add_polygon(JsonView rings, const std::string& name, std::vector<Polygon>& polygons) {
  if (!rings.is_array()) return invalid_polygon(name, "it is not a list of rings");
  Polygon polygon;
  for (const JsonView positions : rings) {
    if (!positions.is_array()) return invalid_polygon(name, "a ring is not a list of vertices");
    Ring& ring = polygon.emplace_back();
    for (const JsonView position : positions) {
      const auto vertex = vertex_from(position);
      if (!vertex) return invalid_polygon(name, "a vertex is not a pair of numbers");
      ring.push_back(*vertex);
    }
    ring.shrink_to_fit();
    TRY(check_ring(name, ring));
  }
  if (!polygon.empty()) polygons.push_back(std::move(polygon));
  return {};
}

Result<> add_polygons(JsonView geometry, const std::string& name, std::vector<Polygon>& polygons) {
  const std::string type = geometry["type"].string();
  if (type == "Polygon") return add_polygon(geometry["coordinates"], name, polygons);
  if (type == "MultiPolygon") {
    const JsonView parts = geometry["coordinates"];
    if (!parts.is_array()) return invalid_polygon(name, "it is not a list of polygons");
    for (const JsonView rings : parts) TRY(add_polygon(rings, name, polygons));
  } else if (type == "GeometryCollection") {
    for (const JsonView part : geometry["geometries"]) TRY(add_polygons(part, name, polygons));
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

void append_feature(const std::string& field, const std::string& name,
                    std::span<const Polygon> polygons, std::string& text) {
  text += fmt::format(R"({{"type":"Feature","properties":{{{}:{}}},)", quoted(field), quoted(name));
  text += R"("geometry":{"type":"MultiPolygon","coordinates":[)";
  for (const Polygon& polygon : polygons) {
    if (&polygon != polygons.data()) text += ',';
    append_polygon(polygon, text);
  }
  text += "]}}";
}

}  // namespace

Result<RegionLayer> regions_from_geojson(JsonView geojson, const std::string& field) {
  const std::string type = geojson["type"].string();
  const JsonView features = type == "FeatureCollection" ? geojson["features"] : JsonView();
  if (type != "Feature" && !features.is_array()) {
    return fail(Problem::bad_input, "The regions must be a GeoJSON FeatureCollection.");
  }
  RegionLayer layer;
  TRY_ASSIGN(layer.crs, crs_named_in(geojson["crs"]));
  RegionGatherer gatherer;
  size_t number = 0;
  const auto add = [&](JsonView feature) -> Result<> {
    TRY_ASSIGN(const std::string name, name_of(feature, ++number, field));
    std::vector<Polygon> polygons;
    TRY(add_polygons(feature["geometry"], name, polygons));
    return gatherer.add(name, std::move(polygons));
  };
  if (type == "Feature") TRY(add(geojson));
  for (const JsonView feature : features) TRY(add(feature));
  TRY_ASSIGN(layer.regions, gatherer.finish());
  return layer;
}

std::string to_geojson(const RegionLayer& layer, const std::string& field) {
  std::string text = fmt::format(
      R"({{"type":"FeatureCollection","crs":{{"type":"name","properties":{{"name":{}}}}},"features":[)",
      quoted(layer.crs.empty() ? "map" : layer.crs));
  for (const Region& region : layer.regions) {
    if (&region != layer.regions.data()) text += ",\n";
    append_feature(field, region.name, region.polygons, text);
    if (region.is_merged) append_feature(field, region.name, {}, text.append(",\n"));
  }
  return text + "]}";
}

}  // namespace patchcensus
