#pragma once

#include "census/job.h"

namespace patchcensus {

// The measures for these columns of the patch table, and for the job's metrics. A measure that
// lacks an option is refused if it is named, and left out with a warning if only a group has it.
[[nodiscard]] Result<MeasureChoice> choose_measures(const std::vector<std::string>& patch_metrics,
                                                    const Job& job);

}  // namespace patchcensus
