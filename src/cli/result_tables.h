// Shows the result of any analysis, without knowing what it means.
#pragma once

#include "base/json.h"
#include "cli/table.h"

namespace patchcensus {

// A table for each member of the result that is an object or a list of objects, apart from `run`.
// The first row of each names its columns.
[[nodiscard]] std::vector<std::vector<TableRow>> tables_in(const Json& result,
                                                           std::string (*text_of)(const Json&));

}  // namespace patchcensus
