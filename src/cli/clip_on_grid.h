// Lets `change` compare two clips of one grid, in a bbox that has the same cells on both.
#pragma once

#include <memory>

#include "census/job.h"
#include "grid/source.h"

namespace patchcensus {

// The file `other` with the extent of `first`, and no-data wherever it does not reach. No cell
// moves on the ground. It is `other` itself unless the job's bbox is the same cells on both.
[[nodiscard]] std::shared_ptr<const CellSource> with_extent_of(
    const MapInfo& first, std::shared_ptr<const CellSource> other, const Job& job);

}  // namespace patchcensus
