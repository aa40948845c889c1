#include "cli/result_tables.h"

#include <algorithm>

namespace patchcensus {
namespace {

// Its numbers and texts, and those among its metrics.
Json flattened(const Json& object) {
  Json flat = Json::object();
  for (const auto& [key, value] : object.items()) {
    if (key == "metrics") flat.update(value);
    if (value.is_primitive() && key != "colour") flat[key] = value;
  }
  return flat;
}

// A column for each member that any of the objects has.
std::vector<TableRow> rows_of(const Json& objects, std::string (*text_of)(const Json&)) {
  std::vector<TableRow> rows{{}};
  for (const Json& object : objects) {
    for (const Json flat = flattened(object); const auto& [key, value] : flat.items()) {
      if (std::ranges::count(rows[0], key) == 0) rows[0].push_back(key);
    }
  }
  for (const Json& object : objects) {
    const Json flat = flattened(object);
    rows.emplace_back();
    for (const std::string& key : rows[0]) rows.back().push_back(text_of(flat.value(key, Json())));
  }
  return rows;
}

}  // namespace

std::vector<std::vector<TableRow>> tables_in(const Json& result,
                                             std::string (*text_of)(const Json&)) {
  std::vector<std::vector<TableRow>> tables;
  for (const auto& [key, value] : result.items()) {
    const Json objects = value.is_array() ? value : Json::array({value});
    if (key == "run" || objects.empty() || !objects[0].is_object()) continue;
    if (auto rows = rows_of(objects, text_of); !rows[0].empty()) tables.push_back(std::move(rows));
  }
  return tables;
}

}  // namespace patchcensus
