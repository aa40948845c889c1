// The result of a change job, as tables that fit a terminal.
#pragma once

#include "census/result_text.h"
#include "cli/table.h"

namespace patchcensus {

// The transition matrix, the differences of a few metrics or of those that the job names, and the
// number of patches with each fate if the result has those.
[[nodiscard]] std::vector<std::vector<TableRow>> tables_of_change(
    const Json& result, std::string (*text_of)(const Json&));

// A row for each region and pair of classes.
[[nodiscard]] std::string transitions_by_region(const ResultDocument& result, bool as_csv);

}  // namespace patchcensus
