#include "census/class_options.h"

#include <fmt/ranges.h>

#include "base/json_number.h"
#include "base/text.h"
#include "census/option_types.h"
#include "census/rule_table.h"
#include "grid/known_legends.h"
#include "grid/rule_text.h"
#include "raster/legend_file.h"
#include "raster/legend_table.h"

namespace patchcensus {
namespace {

// A result repeats the names for every region.
constexpr size_t max_name_bytes = 200;

template <class T>
Result<> success_of(const Result<T>& result) {
  return result ? Result<>() : fail(result.error());
}

bool is_name(const Json& value) {
  return value.is_string() && value.get_ref<const std::string&>().size() <= max_name_bytes;
}

Result<Reclass> read_reclass(const Json& value) {
  if (value.is_string()) return parse_reclass(value.get<std::string>());
  const auto is_target = [](const Json& to) {
    return to.is_null() || to == "background" || is_whole(to, min_code, max_code);
  };
  TRY(must_be(
      value.is_object() && std::all_of(value.begin(), value.end(), is_target),
      R"(an object from classes to codes, null or "background", such as {"10": 1, "20..40": null})"));
  Reclass reclass;
  for (const auto& [from, to] : value.items()) {
    TRY(reclass.add(from, to.is_null()     ? no_data
                          : to.is_string() ? background_code
                                           : to.get<Code>()));
  }
  return reclass;
}

// `members` is a class, a text such as "10,20..40", or a list of those.
Result<> add_group(const Json& name, const Json& members, Groups& groups) {
  TRY(must_be(is_name(name) && name != "" && !members.empty() && groups.names.size() < max_classes,
              "names that each have some classes, as in forest=10,95"));
  if (std::ranges::count(groups.names, name.get<std::string>()) > 0) {
    return fail(Problem::bad_input, "has the name '{}' twice; list its classes together",
                name.get<std::string>());
  }
  groups.names.push_back(name);
  for (const Json& member : members.is_array() ? members : Json::array({members})) {
    const std::string text = member.is_string() ? member.get<std::string>() : member.dump();
    for (const std::string_view from : split(text, ',')) {
      TRY(groups.reclass.add(from, static_cast<Code>(groups.names.size())));
    }
  }
  return {};
}

Result<Groups> read_groups(const Json& value) {
  TRY(must_be(value.is_structured() && !value.empty(),
              R"(an object from names to classes, such as {"forest": [10, 95], "other": "*"})"));
  Groups groups;
  for (const auto& [key, entry] : value.items()) {
    if (value.is_object()) {
      TRY(add_group(key, entry, groups));
    } else {
      TRY(must_be(entry.is_object(), R"(a list of objects with a "name" and "classes")"));
      TRY(add_group(entry.value("name", Json()), entry.value("classes", Json()), groups));
    }
  }
  if (!groups.reclass.others) groups.reclass.others = no_data;
  return groups;
}

Result<std::string> rules_in_table(std::string_view table, const TableRules& rows) {
  std::set<std::string> rules;
  for (const auto& [from, to] : rows) {
    if (!parse_new_code(to))
      return fail(
          Problem::bad_input,
          "The table {} makes '{}' of {}, which is no class; for names, give it to --group.", table,
          to, from);
    rules.insert(fmt::format("{}={}", from, to));
  }
  return fmt::to_string(fmt::join(rules, ","));
}

// In the order in which the table first names them.
Json groups_in_table(const TableRules& rows) {
  Json groups = Json::object();
  for (const auto& [from, to] : rows) groups[to].push_back(from);
  return with_groups_as_a_list({{"group", groups}})["group"];
}

Result<Json> group_in(std::string_view text) {
  if (names_a_rule_table(text) && text.find('=') == text.npos)
    return read_rule_table(text).map(groups_in_table);
  const size_t sign = text.rfind('=');
  const Json members = sign == text.npos ? Json() : Json(text.substr(sign + 1));
  return Json::array({{{"name", text.substr(0, sign)}, {"classes", members}}});
}

const KnownLegend* find_known(const Json& name) {
  const auto found = std::ranges::find_if(
      all_legends(), [&](const KnownLegend& known) { return name == known.name; });
  return found == all_legends().end() ? nullptr : &*found;
}

std::string names_of_products() {
  std::vector<std::string> names;
  for (const KnownLegend& known : all_legends()) names.push_back(known.name);
  return fmt::to_string(fmt::join(names, ", "));
}

Result<Legend> read_legend_in(const Json& value) {
  if (const KnownLegend* known = find_known(value)) return known->legend;
  TRY(must_be(value.is_object(),
              fmt::format(R"(one of {}, or an object such as {{"10": {{"name": "Forest"}}}})",
                          names_of_products())));
  Legend legend;
  for (const auto& [key, style] : value.items()) {
    const auto code = parse_code(key);
    const Json name = style.is_object() ? style.value("name", Json("")) : style;
    const Json colour = style.is_object() ? style.value("colour", Json("")) : Json("");
    const auto plain = colour.is_string() ? parse_colour(colour.get<std::string>()) : std::nullopt;
    if (!code || !is_name(name) || !plain) {
      return fail(Problem::bad_input,
                  "has a malformed entry for '{}'; give a class a name of up to {} bytes, and a "
                  "colour such as #1f8d49",
                  key, max_name_bytes);
    }
    legend[*code] = {name, *plain};
  }
  return legend;
}

Json json_of_file(const LegendFile& file) {
  Json legend = json_of(file.legend);
  for (const Code code : file.background) legend[std::to_string(code)]["background"] = true;
  return legend;
}

Result<Json> legend_named(std::string_view text) {
  if (find_known(text) || text.find_first_of("./") == text.npos) return Json(text);
  return read_legend_file(std::string(text)).map(json_of_file);
}

Json json_of_rules(const std::string& text) {
  // Valid rules become an object, which clients expect to find in a job's request. Other
  // text stays as it is, for the check to refuse.
  if (!parse_reclass(text)) return Json(text);
  Json rules = Json::object();
  for (const auto rule : rules_in(text)) {
    const Code to = parse_new_code(split(rule, '=').back()).value_or(no_data);
    rules[std::string(split(rule, '=').front())] = is_class(to)    ? Json(to)
                                                   : to == no_data ? Json()
                                                                   : Json("background");
  }
  return rules;
}

// A stranger's table gets lower limits than a file, since some steps compare all pairs of rows.
Result<TextTable> small_table_in(const std::string& name, const std::string& text) {
  constexpr size_t most_rows = 10'000;
  constexpr size_t most_columns = 200;
  TRY_ASSIGN(TextTable table, table_of_legend(name, text));
  const auto is_wide = [](const TextRow& row) { return row.cells.size() > most_columns; };
  if (table.rows.size() <= most_rows && std::ranges::none_of(table.rows, is_wide)) return table;
  return fail(Problem::bad_input, "has over {} rows or {} columns; leave some out", most_rows,
              most_columns);
}

}  // namespace

Result<Json> option_in_table(std::string_view option, const std::string& name,
                             const std::string& text) {
  Result<TextTable> table = small_table_in(name, text);
  if (option == "legend") {
    return about_legend(name, std::move(table).and_then(legend_in_table)).map(json_of_file);
  }
  if ((option != "reclass" && option != "group") || !names_a_rule_table(name)) {
    return fail(Problem::bad_input,
                "Give as=legend, or else as=reclass or as=group with a name such as FILE.csv or "
                "FILE.csv:FROM:TO.");
  }
  TRY_ASSIGN(const TableRules rows, rules_of_table(name, std::move(table)));
  if (option == "group") return groups_in_table(rows);
  return rules_in_table(name, rows).map(json_of_rules);
}

OptionType reclass_rules() {
  return {"reclass",
          "RULES",
          {{"type", {"object", "string"}},
           {"additionalProperties", {{"type", {"integer", "null", "string"}}}}},
          [](const Json& value) { return success_of(read_reclass(value)); },
          [](std::string_view given) -> Result<Json> {
            if (!names_a_rule_table(given)) return json_of_rules(std::string(given));
            TRY_ASSIGN(const TableRules rows, read_rule_table(given));
            return rules_in_table(given, rows).map(json_of_rules);
          }};
}

Reclass reclass_from(const Json& value) {
  return read_reclass(value).value();
}

OptionType named_groups() {
  return {.name = "groups",
          .placeholder = "NAME=CLASSES",
          .schema = {{"type", {"object", "array"}}},
          .check = [](const Json& value) { return success_of(read_groups(value)); },
          .from_text = group_in,
          .repeats = true};
}

Groups groups_from(const Json& value) {
  return read_groups(value).value();
}

Json with_groups_as_a_list(Json request) {
  const auto groups = request.find("group");
  if (groups == request.end() || !groups->is_object()) return request;
  Json list = Json::array();
  for (const auto& [name, classes] : groups->items()) {
    list.push_back({{"name", name}, {"classes", classes}});
  }
  *groups = std::move(list);
  return request;
}

OptionType legend_of_classes() {
  return {"legend",
          "NAME|FILE",
          {{"type", {"string", "object"}}},
          [](const Json& value) { return success_of(read_legend_in(value)); },
          legend_named};
}

Legend legend_from(const Json& value) {
  return read_legend_in(value).value();
}

std::map<Code, Code> rules_of_legend(const Json& value) {
  std::map<Code, Code> rules;
  if (const KnownLegend* known = find_known(value)) {
    for (const Code code : known->no_data_codes) rules[code] = no_data;
    return rules;
  }
  for (const auto& [code, style] : legend_from(value)) {
    if (names_no_data(style.name)) rules[code] = no_data;
  }
  for (const auto& [key, style] : value.items()) {
    if (style.is_object() && style.value("background", Json()) == true) {
      rules[parse_code(key).value()] = background_code;
    }
  }
  return rules;
}

Json json_of(const Legend& legend) {
  Json json = Json::object();
  for (const auto& [code, style] : legend) {
    json[std::to_string(code)] = {{"name", style.name}, {"colour", style.colour}};
  }
  return json;
}

}  // namespace patchcensus
