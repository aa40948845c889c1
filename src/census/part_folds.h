// A fold for the part of a pack that a region or a window covers, if that very shape keeps coming
// under other reclasses, as a set of districts or a grid does (journal/part-folds.md).
//
// It is the fold of the cells with all outside the shape made no-data. Its name is a hash of those
// cells' places, so it does not matter which set the shape came from, or what it is called.
#pragma once

#include "index/load.h"
#include "index/map_index.h"

namespace patchcensus {

// False unless the fold is ready and intact. A worker may then build it in the background.
// Requires: `part` lies within one pack.
[[nodiscard]] bool load_fold_of_part(const MapIndex& index, const Rect& part,
                                     const FoldQuery& query, LoadedFold& fold);

}  // namespace patchcensus
