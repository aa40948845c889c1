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

std::optional<Flaw> flaw_in(JsonView object, bool is_part = false) {
  static const std::map<std::string, int> depths{{"point", 1},      {"multipoint", 2},
                                                 {"linestring", 2}, {"multilinestring", 3},
                                                 {"polygon", 3},    {"multipolygon", 4}};
  const auto [type, coordinates, geometry, geometries, features] =
      object.members<5>({"type", "coordinates", "geometry", "geometries", "features"});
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
  for (const JsonView each : features) {
    if (auto flaw = flaw_in(each)) return flaw;
  }
  for (const JsonView each : geometries) {
    if (auto flaw = flaw_in(each, /*is_part=*/true)) return flaw;
  }
  return geometry.is_object() ? flaw_in(geometry) : std::nullopt;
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

Result<> check_geojson(std::string_view record, std::string_view text, const std::string& path) {
  const std::string strict = as_strict_json(record);
  const auto object = JsonView::of_object(strict);
  const auto flaw = object ? flaw_in(*object) : std::nullopt;
  if (!flaw) return {};
  const auto at = (record.data() - text.data()) + (flaw->where.text().data() - strict.data());
  return fail(Problem::bad_input, "{} has {} in line {}; {}.", path, flaw->what,
              1 + std::ranges::count(text.substr(0, at), '\n'), flaw->remedy);
}

std::optional<std::string> with_long_numbers_quoted(std::string_view text) {
  std::string quoted;
  size_t copied = 0;
  for (size_t at = 0; (at = text.find('"', at)) != text.npos;) {
    at += nested_length(text.substr(at));
    const size_t start = text.find_first_not_of(": \t\r\n", at);
    const size_t end = text.find_first_not_of("-0123456789", start);
    if (end == text.npos || end - start < 19 ||
        std::string_view(".eE").find(text[end]) != text.npos)
      continue;
    const std::string_view number = text.substr(start, end - start);
    if (parse_number<int64_t>(number)) continue;
    quoted += fmt::format(R"({}"{}")", text.substr(copied, start - copied), number);
    copied = end;
  }
  if (copied == 0) return std::nullopt;
  return quoted.append(text.substr(copied));
}

}  // namespace patchcensus
