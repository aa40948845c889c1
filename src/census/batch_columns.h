// The inner loop of a patch table: from a batch to the narrow columns of a block.
#pragma once

#include "census/patch_block.h"

namespace patchcensus {

// Copies the patches among the batch's first `count` entries, and returns their number.
// Requires: each column has room for `count` numbers and a vector more.
[[nodiscard]] size_t copy_to_columns(const PatchBatch& batch, size_t count,
                                     const std::array<uint32_t*, narrow_columns>& columns);

}  // namespace patchcensus
