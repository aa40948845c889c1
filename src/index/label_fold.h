// From a pack's fold to its summary.
#pragma once

#include <optional>

#include "grid/patch_batch.h"
#include "grid/summary.h"
#include "index/load.h"
#include "metrics/totals.h"

namespace patchcensus {

// Takes the totals of some closed patches of one class, and their part of the digest.
using SumsSink = std::function<void(Code code, const ClassTotals& totals, uint64_t digest)>;

// The very summary that labeling the cells would give, or nothing if the fold is malformed. A patch
// that it closes goes to one of `enclosed`, `summed` and the findings. The first two may be null.
[[nodiscard]] std::optional<Summary> label_fold(const LoadedFold& fold, const Rect& rect,
                                                const Frame& frame, Findings& findings,
                                                const BatchSink& enclosed, const SumsSink& summed);

}  // namespace patchcensus
