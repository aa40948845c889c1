#include "raster/vector/geojson_checks.h"

#include <map>

#include "base/text.h"
#include "regions/json_syntax.h"
#include "regions/json_view.h"

namespace patchcensus {
namespace {

struct Flaw {
  JsonView where;
  const char* what;
  const char* remedy;
};

// A position has a depth of 1. GDAL takes an empty list for an empty shape, which loses nothing.
bool has_depth(JsonView list, int depth) {
  if (!list.is_array()) return false;
  if (depth == 1) return list.first_two_numbers().has_value();
  for (const JsonView each : list) {
    if (!has_depth(each, depth - 1)) return false;
  }
  return true;
}

// GDAL holds a whole number in 64 bits, and makes the largest of any that is longer.
bool is_too_long_a_number(JsonView value) {
  const std::string_view text = value.text();
  return text.find_first_not_of("-0123456789") == std::string_view::npos &&
         !parse_number<int64_t>(text);
}

std::optional<Flaw> flaw_in(JsonView object, const std::string& field, bool is_part = false) {
  static const std::map<std::string, int> depths{{"point", 1},      {"multipoint", 2},
                                                 {"linestring", 2}, {"multilinestring", 3},
                                                 {"polygon", 3},    {"multipolygon", 4}};
  const auto [type, coordinates, geometry, geometries, features, properties] = object.members<6>(
      {"type", "coordinates", "geometry", "geometries", "features", "properties"});
  if (const auto depth = depths.find(in_lower_case(type.string())); depth != depths.end()) {
    const bool is_empty =
        coordinates.begin() == JsonView::end() && (!is_part || coordinates.is_array());
    if (is_empty || has_depth(coordinates, depth->second)) return std::nullopt;
    // The loss of a lone point shows, and --invalid skip can go on without it.
    if (depth->second == 1 && !is_part) return std::nullopt;
    return Flaw{object, "a shape whose coordinates do not fit its type",
                "check its brackets, and that each vertex has two numbers"};
  }
  if (is_part && !object.is_null() && !geometries.is_array()) {
    return Flaw{object, "a part of a shape that has no type of GeoJSON", "correct or remove it"};
  }
  if (properties.is_object() && is_too_long_a_number(properties[field])) {
    return Flaw{properties[field], "a name that is too long a number", "put quotes round it"};
  }
  for (const JsonView each : features) {
    if (auto flaw = flaw_in(each, field)) return flaw;
  }
  for (const JsonView each : geometries) {
    if (auto flaw = flaw_in(each, field, /*is_part=*/true)) return flaw;
  }
  return geometry.is_object() ? flaw_in(geometry, field) : std::nullopt;
}

// GDAL also takes NaN, Infinity, and a comma after the last member. This overwrites those in place.
std::string as_strict_json(std::string_view record) {
  std::string text(record);
  for (size_t at = 0; (at = text.find_first_of("\"NI,", at)) != std::string::npos; ++at) {
    if (text[at] == '"') {
      at += nested_length(record.substr(at)) - 1;
    } else if (text[at] == ',') {
      const size_t next = text.find_first_not_of(" \t\r\n", at + 1);
      if (next != std::string::npos && (text[next] == ']' || text[next] == '}')) text[at] = ' ';
    }
    for (const std::string_view word : {"NaN", "Infinity"}) {
      if (record.substr(at).starts_with(word)) text.replace(at, word.size(), word.size(), '1');
    }
  }
  return text;
}

}  // namespace

Result<> check_geojson(std::string_view record, std::string_view text, const std::string& path,
                       const std::string& field) {
  const std::string strict = as_strict_json(record);
  const auto object = JsonView::of_object(strict);
  const auto flaw = object ? flaw_in(*object, field) : std::nullopt;
  if (!flaw) return {};
  const auto at = (record.data() - text.data()) + (flaw->where.text().data() - strict.data());
  return fail(Problem::bad_input, "{} has {} in line {}; {}.", path, flaw->what,
              1 + std::ranges::count(text.substr(0, at), '\n'), flaw->remedy);
}

}  // namespace patchcensus
