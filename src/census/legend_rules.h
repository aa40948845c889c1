// What a chosen legend says about a map besides names: its codes for no-data, and its background.
#pragma once

#include "census/job.h"

namespace patchcensus {

// Refuses a map whose declared no-data value hides a class of the job's legend.
[[nodiscard]] Result<> check_legend(const Job& job, const MapInfo& map);

// Refuses background, for what has no place for it. `what` begins the sentence.
[[nodiscard]] Result<> check_no_background(const Job& job, std::string_view what);

}  // namespace patchcensus
