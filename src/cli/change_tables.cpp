#include "cli/change_tables.h"

#include <fmt/ranges.h>
#include <algorithm>
#include <map>
#include <set>

#include "base/csv.h"
#include "grid/cells.h"

namespace patchcensus {
namespace {

using TextOf = std::string (*)(const Json&);

Code code_in(const Json& value) {
  return value.is_null() ? no_data : value.get<Code>();
}

// `otherwise` is what null stands for.
std::string class_text(Code code, const char* otherwise) {
  return code == no_data ? otherwise : std::to_string(code);
}

std::vector<TableRow> matrix_of(const Json& transitions) {
  const bool in_hectares = !transitions.at(0).at("area_ha").is_null();
  std::set<Code> codes;
  std::map<std::pair<Code, Code>, std::string> amounts;
  for (const Json& each : transitions) {
    const std::pair pair{code_in(each.at("from")), code_in(each.at("to"))};
    codes.insert({pair.first, pair.second});
    const double amount = each.at(in_hectares ? "area_ha" : "cells");
    amounts[pair] = with_commas(amount, in_hectares && amount < 10'000 ? 2 : 0);
  }
  std::vector<TableRow> rows{{fmt::format("{} from \\ to", in_hectares ? "ha" : "cells")}};
  for (const Code from : codes) {
    rows[0].push_back(class_text(from, "no-data"));
    rows.push_back({class_text(from, "no-data")});
    for (const Code to : codes)
      rows.back().push_back(amounts.emplace(std::pair(from, to), "-").first->second);
  }
  return rows;
}

std::vector<TableRow> differences_of(const Json& result, TextOf text_of) {
  const std::set<std::string> usual{"ca", "ta", "np", "area_mn", "ed", "lpi"};
  const bool has_named = result.at("run").at("job").contains("metrics");
  std::vector<TableRow> rows{{"class", "metric", "before", "after", "difference"}};
  for (const Json& each : result.at("differences")) {
    if (!has_named && !usual.contains(each.at("metric"))) continue;
    rows.push_back({class_text(code_in(each.at("class")), "all"), each.at("metric"),
                    text_of(each.at("before")), text_of(each.at("after")),
                    text_of(each.at("difference"))});
  }
  return rows;
}

std::vector<TableRow> fates_of(const Json& fates, TextOf text_of) {
  const TableRow shown{"lost", "split", "new", "merged"};
  std::map<Code, std::map<std::string, std::string>> patches;
  for (const Json& each : fates)
    patches[each.at("class")][each.at("fate")] = text_of(each.at("patches"));
  std::vector<TableRow> rows{{"patches of class"}};
  rows[0].insert(rows[0].end(), shown.begin(), shown.end());
  for (auto& [code, by_fate] : patches) {
    rows.push_back({std::to_string(code)});
    for (const std::string& fate : shown) rows.back().push_back(by_fate[fate]);
  }
  return rows;
}

}  // namespace

std::vector<std::vector<TableRow>> tables_of_change(const Json& result, TextOf text_of) {
  std::vector tables{matrix_of(result.at("transitions")), differences_of(result, text_of)};
  if (result.contains("fates")) tables.push_back(fates_of(result.at("fates"), text_of));
  return tables;
}

std::string transitions_by_region(const ResultDocument& result, bool as_csv) {
  const auto class_in = [&](const Json& code) {
    return class_text(code_in(code), as_csv ? "NA" : "no-data");
  };
  const auto amount_in = [&](const Json& value, int decimals) -> std::string {
    if (value.is_null()) return as_csv ? "NA" : "n/a";
    return as_csv ? value.dump() : with_commas(value, decimals);
  };
  std::vector<TableRow> rows{{"region", "from", "to", "cells", "area_ha"}};
  for (const std::string& entry : result.regions) {
    const Json region = Json::parse(entry);
    const std::string name = region.at("region");
    for (const Json& each : region.at("transitions")) {
      rows.push_back({as_csv ? csv_field(name) : name, class_in(each.at("from")),
                      class_in(each.at("to")), amount_in(each.at("cells"), 0),
                      amount_in(each.at("area_ha"), 2)});
    }
  }
  if (!as_csv) return format_table(rows, "l");
  std::string text;
  for (const TableRow& row : rows) text += fmt::format("{}\n", fmt::join(row, ","));
  return text;
}

}  // namespace patchcensus
