// Shares the merge tree among threads, so that none ever waits for another's half.
//
// The regions that nobody has begun lie on one stack. A thread takes the top one and halves it
// until it has a leaf, leaving the other halves there. Whichever thread finishes the second half of
// a region merges the two, and climbs on. So the threads sweep the map side by side, and when the
// last leaf ends, only the merges above that one leaf remain.
#pragma once

#include "census/surveyor.h"

namespace patchcensus {

// Requires: check_job has passed.
[[nodiscard]] Result<Totals> survey_in_parallel(const CellSource& source, const Job& job,
                                                int threads, const SurveyHooks& hooks);

}  // namespace patchcensus
