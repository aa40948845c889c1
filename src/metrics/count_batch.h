// The inner loop of a tally.
#pragma once

#include <vector>

#include "metrics/size_batch.h"

namespace patchcensus {

// The table of repeats has a row for each number of cells, and a column for each half perimeter.
inline constexpr int table_bits = 7;
inline constexpr uint32_t table_side = 1 << table_bits;
inline constexpr uint32_t least_table_rows = 4;

// Counts in `repeats` the patches that fit it and have fewer than `cells_limit` cells, and lists
// the others in `others`. Returns the sum of the digests of all.
// Requires: `cells_limit` is at most its number of rows.
[[nodiscard]] uint64_t count_batch(const PatchBatch& batch, uint32_t cells_limit, uint32_t* repeats,
                                   std::vector<uint32_t>& others);

// Adds the patch sizes that `repeats` has counted to `patch_sizes`, and empties it.
void take_repeats(std::span<uint32_t> repeats, std::vector<RepeatedPatchSize>& patch_sizes);

}  // namespace patchcensus
