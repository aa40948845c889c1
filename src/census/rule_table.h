// Rules from two columns of a CSV file, such as the crosswalks that come with LANDFIRE.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace patchcensus {

struct TextTable;

// Whether it is FILE.csv or FILE.csv:FROM:TO.
[[nodiscard]] bool names_a_rule_table(std::string_view text);

using TableRules = std::vector<std::pair<std::string, std::string>>;

// The two cells of each row. Without titles, the table must have just two columns, and may lack a
// header.
[[nodiscard]] Result<TableRules> read_rule_table(std::string_view text);

// The same for a table that has been read already. Requires: names_a_rule_table(text).
[[nodiscard]] Result<TableRules> rules_of_table(std::string_view text, Result<TextTable> table);

}  // namespace patchcensus
