// The result of `rank` for people to read.
#pragma once

#include "census/result_text.h"

namespace patchcensus {

// A row for each candidate, with the metrics of the class that it is given, or else those of the
// landscape. The candidate that raises the first metric most comes first.
[[nodiscard]] std::string ranking_table(const ResultDocument& result,
                                        std::string (*text_of)(const Json&));

}  // namespace patchcensus
