// The totals of a large group of closed patches, which are measured once, when the fold is built.
// That makes a job 1.6 times as fast on a longitude/latitude map, where hardly two patches have the
// same size. Whoever changes a formula of metrics/size_formulas.h must raise `index_extension`.
#pragma once

#include "grid/patch_batch.h"
#include "metrics/totals.h"

namespace patchcensus::fold {

// ClassTotals as plain bytes, under FRAGSTATS's convention and without the largest patches.
struct PreparedSums {
  struct Bin {
    uint32_t patches = 0;
    uint32_t cells = 0;
  };

  std::array<Spread, patch_metric_count> spreads;
  WideSum faces_by_root_area;
  WideSum ln_perimeter_squares;
  WideSum ln_products;
  Int128 ln_area = 0;
  Int128 ln_perimeter = 0;
  uint64_t faces = 0;
  std::array<Bin, 2 * batch_side_bits + 1> histogram{};

  // False, with nothing added, if no pack can have such sums.
  [[nodiscard]] bool add_to(ClassTotals& totals) const;
};

// Not where cells are oblong, since the unit of a perimeter then depends on the job's landscape.
[[nodiscard]] bool can_prepare_sums(const CellSize& cell);

// Requires: can_prepare_sums(cell), and the batch is not empty.
[[nodiscard]] PreparedSums prepare_sums(const PatchBatch& batch, const CellSize& cell);

}  // namespace patchcensus::fold
