// Measures many patches at a time. One measure is a long chain of steps that each wait for the
// last, so side by side in vectors they take a fraction as long.
#pragma once

#include <span>

#include "grid/patch_batch.h"
#include "metrics/totals.h"

namespace patchcensus {

struct RepeatedPatchSize {
  uint64_t area_cells = 0;
  uint64_t perimeter_faces = 0;
  uint64_t times = 0;
};

// Leaves in `totals` the very bits that ClassTotals::add would. Requires: cells are square.
void measure_patch_sizes(std::span<const RepeatedPatchSize> patch_sizes,
                         const SizeMetrics& size_metrics, ClassTotals& totals);

// For cells that are not square, where patch sizes seldom repeat.
// Leaves in `totals` the very bits that adding each patch by itself would, but keeps no patch
// sizes. Returns the sum of the digests.
[[nodiscard]] uint64_t measure_batch(const PatchBatch& batch, const SizeMetrics& size_metrics,
                                     ClassTotals& totals);

}  // namespace patchcensus
