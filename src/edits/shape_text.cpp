#include "edits/shape_text.h"

#include <fmt/ranges.h>

#include "base/json.h"
#include "base/text.h"
#include "net/base64.h"
#include "regions/geojson.h"
#include "regions/wkb.h"

namespace patchcensus {
namespace {

// The byte order and the type.
constexpr std::string_view line_head("\1\2\0\0\0", 5);
constexpr std::string_view multi_line_head("\1\5\0\0\0", 5);

Result<> add_line(JsonView positions, const std::string& name, DrawnFeature& feature) {
  std::vector<Vertex> line;
  if (!positions.is_array()) return not_a_shape(name, "");
  for (const JsonView position : positions) {
    const auto vertex = position.first_two_numbers();
    if (!vertex) return not_a_shape(name, "");
    line.push_back({vertex->front(), vertex->back()});
  }
  if (!line.empty()) feature.lines.push_back(std::move(line));
  return {};
}

Result<> add_point(JsonView position, const std::string& name, DrawnFeature& feature) {
  const auto vertex = position.first_two_numbers();
  if (!vertex) return not_a_shape(name, "");
  feature.points.push_back({vertex->front(), vertex->back()});
  return {};
}

Result<> add_geometry(JsonView geometry, const std::string& name, DrawnFeature& feature) {
  const std::string type = geometry["type"].string();
  if (type == "WKB") return add_wkb(from_base64(geometry["base64"].string()), name, feature);
  if (type.ends_with("Polygon")) return add_geojson_polygons(geometry, name, feature.polygons);
  if (type == "LineString") return add_line(geometry["coordinates"], name, feature);
  if (type == "Point") return add_point(geometry["coordinates"], name, feature);
  const bool is_collection = type == "GeometryCollection";
  const JsonView parts = geometry[is_collection ? "geometries" : "coordinates"];
  if (!parts.is_array() || (!is_collection && type != "MultiLineString" && type != "MultiPoint")) {
    return geometry.is_null() ? Result<>() : not_a_shape(name, type);
  }
  const auto add_part = is_collection ? add_geometry : type == "MultiPoint" ? add_point : add_line;
  for (const JsonView part : parts) TRY(add_part(part, name, feature));
  return {};
}

// As in OGR, a name in other case serves if the exact one is not there.
std::string property(JsonView properties, std::string_view name) {
  auto value = properties.find(name);
  for (auto each = properties.begin(); !value && each != properties.end(); ++each) {
    if (in_lower_case(each.key().string()) == name) value = *each;
  }
  if (!value || value->is_null()) return "";
  return value->is_string() ? value->string() : std::string(value->text());
}

Result<> add_feature(JsonView geometry, JsonView properties, ShapeGatherer& gatherer) {
  DrawnFeature feature{property(properties, class_field), property(properties, width_field),
                       property(properties, default_region_field)};
  TRY(add_geometry(geometry, gatherer.next_name(), feature));
  return gatherer.add(std::move(feature));
}

std::string wkb_of(const Shapes& shapes, std::span<const Shapes::Line> lines) {
  Writer out;
  out.raw(multi_line_head);
  out.fixed(static_cast<uint32_t>(lines.size()));
  for (const Shapes::Line& line : lines) {
    out.raw(line_head);
    out.fixed(line.count);
    for (const Vertex v : shapes.vertices_of(line)) out.fixed(v);
  }
  return out.take();
}

std::string feature_of(const Pen& pen, ShapeUse use, std::string_view wkb) {
  Json properties = Json::object();
  if (use == ShapeUse::edits) {
    properties = {{class_field, pen.code == no_data ? Json("nodata") : Json(pen.code)},
                  {width_field, pen.width_m}};
  }
  return fmt::format(
      R"({{"type":"Feature","properties":{},"geometry":{{"type":"WKB","base64":"{}"}}}})",
      properties.dump(), to_base64(wkb));
}

}  // namespace

Result<> add_wkb(std::string_view wkb, const std::string& name, DrawnFeature& feature) {
  const bool is_multi = wkb.starts_with(multi_line_head);
  if (!is_multi && !wkb.starts_with(line_head)) return add_wkb(wkb, name, feature.polygons);
  Reader in(wkb.substr(is_multi ? multi_line_head.size() : 0));
  for (auto left = is_multi ? in.fixed<uint32_t>() : 1; left > 0 && in.ok(); --left) {
    in.require(in.raw(line_head.size()) == line_head);
    const std::string_view bytes = in.raw(in.fixed<uint32_t>() * sizeof(Vertex));
    if (bytes.empty()) continue;
    auto& line = feature.lines.emplace_back(bytes.size() / sizeof(Vertex));
    std::ranges::copy(bytes, reinterpret_cast<char*>(line.data()));
  }
  return in.finished() ? Result<>() : not_a_shape(name, "damaged WKB");
}

Result<Shapes> shapes_from_geojson(JsonView geojson, ShapeUse use) {
  ShapeGatherer gatherer(use);
  const auto [type, features, crs] = geojson.members<3>({"type", "features", "crs"});
  TRY_ASSIGN(std::string crs_text, crs_of_geojson(crs));
  if (type.string() == "Feature") {
    TRY(add_feature(geojson["geometry"], geojson["properties"], gatherer));
  } else if (type.string() == "FeatureCollection" && features.is_array()) {
    for (const JsonView feature : features) {
      const auto [kind, geometry, properties] =
          feature.members<3>({"type", "geometry", "properties"});
      const bool is_bare = geometry.is_null() && kind.string() != "Feature";
      TRY(add_feature(is_bare ? feature : geometry, properties, gatherer));
    }
  } else if (type.is_string()) {
    TRY(add_feature(geojson, {}, gatherer));
  } else if (geojson.find("sha256")) {
    return fail(Problem::bad_input,
                "A job's request keeps only a hash of the regions; send them again, or name a "
                "stored set.");
  } else {
    return fail(Problem::bad_input, "The regions must be a GeoJSON FeatureCollection.");
  }
  return gatherer.finish(std::move(crs_text));
}

std::string to_geojson(const Shapes& shapes, ShapeUse use) {
  std::vector<std::string> features;
  for (size_t i = 0; i < shapes.points.size(); ++i) {
    const Json point{{"type", "Point"}, {"coordinates", {shapes.points[i].x, shapes.points[i].y}}};
    const Json feature{{"type", "Feature"},
                       {"properties", {{default_region_field, shapes.names[i]}}},
                       {"geometry", point}};
    features.push_back(feature.dump(-1, ' ', false, Json::error_handler_t::replace));
  }
  size_t area = 0;
  auto line = shapes.lines.begin();
  for (uint32_t pen = 0; pen < shapes.pens.size(); ++pen) {
    for (; area < shapes.areas.size() && shapes.pen_of_area[area] == pen; ++area) {
      features.push_back(feature_of(shapes.pens[pen], use, to_wkb(shapes.areas[area].polygons)));
    }
    const auto first = line;
    line = std::ranges::upper_bound(first, shapes.lines.end(), pen, {}, &Shapes::Line::pen);
    if (first == line) continue;
    features.push_back(feature_of(shapes.pens[pen], use, wkb_of(shapes, {first, line})));
  }
  const Json crs = {{"type", "name"},
                    {"properties", {{"name", shapes.crs.empty() ? "map" : shapes.crs}}}};
  return fmt::format(R"({{"type":"FeatureCollection","crs":{},"features":[{}]}})",
                     crs.dump(-1, ' ', false, Json::error_handler_t::replace),
                     fmt::join(features, ",\n"));
}

}  // namespace patchcensus
