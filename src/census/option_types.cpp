#include "census/option_types.h"

#include <fmt/ranges.h>
#include <algorithm>
#include <cmath>

#include <set>

#include "base/json_number.h"
#include "base/text.h"

namespace patchcensus {
namespace {

// A control node looks each name up on the one thread that also keeps its jobs alive.
constexpr size_t max_names = 256;

// A radius is repeated, as it was written, in the name of each of its buffers.
constexpr size_t max_length_bytes = 40;

bool is_list_of(const Json& value, const auto& fits) {
  return value.is_array() && std::all_of(value.begin(), value.end(), fits);
}

bool is_code(const Json& value) {
  return is_whole(value, min_code, max_code);
}

template <class Number>
Json number_or_text(std::string_view text) {
  const auto number = parse_number<Number>(text);
  return number ? Json(*number) : Json(text);
}

template <class Number>
Json numbers(std::string_view text) {
  Json list = Json::array();
  for (const auto piece : split(text, ',')) list.push_back(number_or_text<Number>(piece));
  return list;
}

Json list_of(const char* type) {
  return {{"type", "array"}, {"items", {{"type", type}}}};
}

std::optional<Distance> read_distance(const Json& value) {
  std::string text = value.is_string() ? value.get<std::string>() : value.dump();
  if (text.size() > max_length_bytes) return std::nullopt;
  std::ranges::replace(text, 'K', 'k');
  std::ranges::replace(text, 'M', 'm');
  if (const auto cells = parse_number<int32_t>(text); cells > 0) return Distance{.cells = *cells};
  if (!text.ends_with('m')) return std::nullopt;
  const bool in_km = text.ends_with("km");
  text.resize(text.size() - (in_km ? 2 : 1));
  if (text.ends_with(' ')) text.pop_back();
  const double metres = parse_number<double>(text).value_or(0) * (in_km ? 1000 : 1);
  if (metres > 0 && std::isfinite(metres)) return Distance{.metres = metres};
  return std::nullopt;
}

std::optional<PairWeights> read_pair_weights(const Json& value) {
  if (!value.is_object()) return std::nullopt;
  PairWeights weights;
  for (const auto& [key, weight] : value.items()) {
    const auto sides = split(key, ':');
    const auto a = parse_code(sides.front());
    const auto b = parse_code(sides.back());
    if (sides.size() != 2 || !a || !b || a == b) return std::nullopt;
    if (!weight.is_number() || !(weight >= 0 && weight <= 1)) return std::nullopt;
    if (weights.emplace(std::minmax(*a, *b), weight).first->second != weight) return std::nullopt;
  }
  return weights;
}

Json pair_weights_in(std::string_view text) {
  Json object = Json::object();
  for (const auto rule : split(text, ',')) {
    const auto sides = split(rule, '=');
    const Json weight = sides.size() == 2 ? number_or_text<double>(sides.back()) : Json();
    // A pair with two weights gets none, which the check refuses.
    const auto entry = object.emplace(std::string(sides.front()), Json(weight)).first;
    if (*entry != weight) *entry = nullptr;
  }
  return object;
}

}  // namespace

Result<> must_be(bool is_so, std::string_view expected) {
  return is_so ? Result<>() : fail(Problem::bad_input, "must be {}", expected);
}

OptionType flag() {
  return {"flag", "", {{"type", "boolean"}}, [](const Json& value) {
            return must_be(value.is_boolean(), "true or false");
          }};
}

OptionType whole_number(int64_t least, int64_t most) {
  const bool has_most = most < INT32_MAX;
  Json schema = {{"type", "integer"}, {"minimum", least}};
  if (has_most) schema["maximum"] = most;
  const std::string expected = has_most ? fmt::format("a whole number from {} to {}", least, most)
                                        : fmt::format("a whole number of at least {}", least);
  return {"integer", "N", schema,
          [=](const Json& value) { return must_be(is_whole(value, least, most), expected); },
          number_or_text<int64_t>};
}

OptionType real_number(double least, std::string placeholder) {
  return {"number",
          std::move(placeholder),
          {{"type", "number"}, {"minimum", least}},
          [least](const Json& value) {
            return must_be(
                value.is_number() && value >= least && std::isfinite(value.get<double>()),
                fmt::format("a number of at least {}", least));
          },
          number_or_text<double>};
}

OptionType one_of(const std::vector<Json>& choices) {
  std::vector<std::string> words;
  for (const Json& each : choices) {
    if (!each.is_boolean())
      words.push_back(each.is_string() ? each.get<std::string>() : each.dump());
  }
  const std::string expected =
      fmt::format("{} or {}", fmt::join(words.begin(), words.end() - 1, ", "), words.back());
  return {"choice",
          fmt::format("{}", fmt::join(words, "|")),
          {{"enum", choices}},
          [=](const Json& value) {
            return must_be(!value.is_number_float() && std::ranges::count(choices, value) > 0,
                           expected);
          },
          number_or_text<int64_t>};
}

OptionType any_text(std::string placeholder) {
  return {"text",
          std::move(placeholder),
          {{"type", "string"}},
          [](const Json& value) { return must_be(value.is_string() && value != "", "a name"); },
          [](std::string_view text) { return Json(text); }};
}

OptionType names() {
  return {"names", "LIST", list_of("string"),
          [](const Json& value) {
            return must_be(
                value.size() <= max_names && is_list_of(value, std::mem_fn(&Json::is_string)),
                fmt::format("a list of up to {} names", max_names));
          },
          [](std::string_view text) {
            std::string lower(text);
            for (char& letter : lower) letter = std::tolower(static_cast<unsigned char>(letter));
            return Json(split(lower, ','));
          }};
}

OptionType classes() {
  return {"classes", "CLASSES", list_of("integer"),
          [](const Json& value) {
            return must_be(is_list_of(value, is_code), "a list of class codes");
          },
          numbers<int64_t>};
}

OptionType rectangle() {
  Json schema = list_of("integer");
  schema.update({{"minItems", 4}, {"maxItems", 4}});
  const auto check = [](const Json& value) {
    const auto fits = [](const Json& number) { return is_whole(number, 0, max_side_cells); };
    return must_be(
        is_list_of(value, fits) && value.size() == 4 && value[2] > 0 && value[3] > 0,
        "COL,ROW,COLS,ROWS: four whole numbers, none negative and the last two at least 1");
  };
  return {"window", "COL,ROW,COLS,ROWS", schema, check, numbers<int64_t>};
}

OptionType bounding_box() {
  Json schema = list_of("number");
  schema.update({{"minItems", 4}, {"maxItems", 4}});
  const auto check = [](const Json& value) {
    const auto fits = [](const Json& each) {
      return each.is_number() && std::isfinite(each.get<double>());
    };
    return must_be(
        is_list_of(value, fits) && value.size() == 4 && value[0] < value[2] && value[1] < value[3],
        "XMIN,YMIN,XMAX,YMAX: four numbers, of which the first two are the lesser");
  };
  return {"bbox", "XMIN,YMIN,XMAX,YMAX", schema, check, numbers<double>};
}

OptionType distance(int64_t most_cells) {
  const std::string cells =
      most_cells < INT32_MAX ? fmt::format("from 1 to {} cells", most_cells) : "a number of cells";
  return {"distance",
          "LENGTH",
          {{"type", {"integer", "string"}}},
          [=](const Json& value) {
            const auto length = read_distance(value);
            return must_be(length && length->cells <= most_cells,
                           cells + ", or a length such as 300m or 5km");
          },
          number_or_text<int64_t>};
}

OptionType lengths() {
  OptionType type = names();
  type.check = [are_names = type.check](const Json& value) {
    const auto has_unit = [](const Json& each) {
      return read_distance(each).value_or(Distance()).metres > 0;
    };
    return must_be(
        are_names(value) && !value.empty() && std::all_of(value.begin(), value.end(), has_unit) &&
            value.get<std::set<std::string>>().size() == value.size(),
        fmt::format(
            "a list of different lengths with units, such as 500m,1km, of up to {} letters each",
            max_length_bytes));
  };
  return type;
}

Distance distance_from(const Json& value) {
  return read_distance(value).value();
}

OptionType pair_weights() {
  return {"weights",
          "WEIGHTS",
          {{"type", "object"},
           {"additionalProperties", {{"type", "number"}, {"minimum", 0}, {"maximum", 1}}}},
          [](const Json& value) {
            return must_be(read_pair_weights(value).has_value(),
                           "weights from 0 to 1 for pairs of different classes, such as 10:20, and "
                           "only one for each pair in either order");
          },
          pair_weights_in};
}

PairWeights pair_weights_from(const Json& value) {
  return read_pair_weights(value).value();
}

}  // namespace patchcensus
