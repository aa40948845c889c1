// The totals of a large group of closed patches, which are measured once, when the fold is built.
// That makes a job 1.6 times as fast on a longitude/latitude map, where hardly two patches have the
// same size. A test fails if a formula changes and `index_extension` does not.
#pragma once

#include "grid/patch_batch.h"
#include "metrics/totals.h"

namespace patchcensus::fold {

// ClassTotals as plain bytes, under FRAGSTATS's convention and without the largest patches.
struct PreparedSums {
  // A WideSum has padding, whose bytes would differ from one build to the next.
  using Words = std::array<uint64_t, 3>;
  struct StoredSpread {
    Int128 sum = 0;
    Int128 least = 0;
    Int128 most = 0;
    Words area_weighted_sum{};
    Words squares{};
  };
  struct Bin {
    uint32_t patches = 0;
    uint32_t cells = 0;
  };

  std::array<StoredSpread, patch_metric_count> spreads;
  Int128 ln_area = 0;
  Int128 ln_perimeter = 0;
  Words faces_by_root_area{};
  Words ln_perimeter_squares{};
  Words ln_products{};
  uint64_t faces = 0;
  std::array<Bin, 2 * batch_side_bits + 2> histogram{};

  // False, with nothing added, if no pack can have such sums.
  [[nodiscard]] bool add_to(ClassTotals& totals) const;
};

// All the patches that one class encloses in a pack, for a job that leaves that class as it is.
struct PreparedTotals {
  struct Largest {
    uint32_t first = 0;  // These are as in a PatchBatch.
    uint32_t cells = 0;
    uint32_t half_faces = 0;
    uint32_t half_upright_faces = 0;
    uint64_t area = 0;
    uint64_t length = 0;
  };

  PreparedSums sums;
  std::array<Largest, largest_patches_kept> largest;
  uint64_t digest = 0;
  uint64_t unused = 0;

  // Requires: there are largest_patches_kept or more, within the pack that begins at `origin`.
  [[nodiscard]] static PreparedTotals of(const ClassTotals& totals, uint64_t digest, Place origin);

  // Nothing if no pack can have such totals.
  [[nodiscard]] std::optional<ClassTotals> unpacked(Code code, Place origin) const;
};

// All that prepared sums depend on, besides their patches.
using SumsUnits = std::array<double, 5>;
[[nodiscard]] SumsUnits units_of(const CellSize& cell);

// Not where cells are oblong, since the unit of a perimeter then depends on the job's landscape.
[[nodiscard]] bool can_prepare_sums(const CellSize& cell);

// Requires: can_prepare_sums(cell), and the batch is not empty.
[[nodiscard]] PreparedSums prepare_sums(const PatchBatch& batch, const CellSize& cell);

}  // namespace patchcensus::fold
