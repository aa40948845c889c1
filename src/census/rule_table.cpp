#include "census/rule_table.h"

#include <fstream>
#include <numeric>

#include "base/text.h"
#include "base/valid_text.h"
#include "grid/reclass.h"
#include "raster/text_table.h"

namespace patchcensus {
namespace {

constexpr size_t max_table_bytes = 32 << 20;

// Errors are the rest of a sentence that begins with the file's name.
Result<TextTable> table_in_file(const std::string& path) {
  std::string text(max_table_bytes + 1, '\0');
  text.resize(std::ifstream(path, std::ios::binary).read(text.data(), std::ssize(text)).gcount());
  if (text.empty() || text.size() > max_table_bytes)
    return fail(Problem::bad_input, "cannot be read, is empty or has over {} MiB; check its name",
                max_table_bytes >> 20);
  return table_from_text(std::move(text));
}

Result<TableRules> rules_in_columns(TextTable table, std::string_view titles) {
  if (table.rows.empty()) return fail(Problem::bad_input, "has no rows");
  std::vector<size_t> columns(table.rows.front().cells.size());
  std::iota(columns.begin(), columns.end(), 0);
  const bool has_header = !titles.empty() || !Reclass().add(table.rows.front().at(0), 1);
  if (has_header) TRY(table.take_header(0));
  std::vector<size_t> chosen;
  for (const std::string_view title : split(titles, ':')) {
    std::ranges::copy_if(columns, std::back_inserter(chosen), [&](size_t column) {
      return !titles.empty() && in_lower_case(table.titles[column]) == in_lower_case(title);
    });
  }
  if (titles.empty()) chosen = columns;
  if (chosen.size() != 2) {
    return fail(Problem::bad_input,
                "needs the titles of two columns after its name, as in FILE.csv:FROM:TO{}",
                has_header ? ", out of " + table.titles_of(columns) : "");
  }
  TableRules rules;
  for (const TextRow& row : table.rows) {
    const auto& [from, to] = rules.emplace_back(row.at(chosen[0]), row.at(chosen[1]));
    if (to != valid_text(to)) {
      return fail(Problem::bad_input, "is not in UTF-8 in line {}; save it as CSV in that encoding",
                  row.line);
    }
    if (!Reclass().add(from, 1) || to.empty() || (!has_header && row.cells.size() > 2)) {
      return fail(Problem::bad_input,
                  "has no rule in line {}; give a class or a range, and what it becomes", row.line);
    }
  }
  if (rules.empty()) return fail(Problem::bad_input, "has no rows");
  return rules;
}

std::string path_of_table(std::string_view text) {
  return std::string(text.substr(0, in_lower_case(text).rfind(".csv") + 4));
}

}  // namespace

bool names_a_rule_table(std::string_view text) {
  const std::string lower = in_lower_case(text);
  return lower.ends_with(".csv") || lower.find(".csv:") != lower.npos;
}

Result<TableRules> read_rule_table(std::string_view text) {
  TRY(load_gdal());
  return rules_of_table(text, table_in_file(path_of_table(text)));
}

Result<TableRules> rules_of_table(std::string_view text, Result<TextTable> table) {
  const std::string path = path_of_table(text);
  const std::string_view titles = text.substr(std::min(path.size() + 1, text.size()));
  auto rules = table ? rules_in_columns(std::move(*table), titles) : fail(table.error());
  if (rules) return rules;
  return fail(Problem::bad_input, "The table {} {}.", path, rules.error().message);
}

}  // namespace patchcensus
