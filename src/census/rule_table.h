// Rules from two columns of a CSV file, such as the crosswalks that come with LANDFIRE.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace patchcensus {

// Whether it is FILE.csv or FILE.csv:FROM:TO.
[[nodiscard]] bool names_a_rule_table(std::string_view text);

// The two cells of each row. Without titles, the table must have just two columns, and may lack a
// header.
[[nodiscard]] Result<std::vector<std::pair<std::string, std::string>>> read_rule_table(
    std::string_view text);

}  // namespace patchcensus
