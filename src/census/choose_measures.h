#pragma once

#include "census/job.h"

namespace patchcensus {

// The measures for the job's patch table and for its metrics. A measure that
// lacks an option is refused if it is named, and left out with a warning if only a group has it.
[[nodiscard]] Result<MeasureChoice> choose_measures(const Job& job);

}  // namespace patchcensus
