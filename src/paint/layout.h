// What the cells of a labelled map hold.
#pragma once

#include "census/job.h"
#include "outputs/raster_layout.h"

namespace patchcensus {

// What a cell outside every patch holds. No id and no area is zero. A measure may be, so a map
// that is painted with one has NaN instead.
inline constexpr double no_label = 0;

[[nodiscard]] RasterLayout label_layout(const Job& job, const MapInfo& map,
                                        int64_t block_side = raster_block_side);

// What each cell of a whole patch holds, unless that is a measure. A double is exact for every id
// and count.
[[nodiscard]] double label_of(const Patch& patch, const Job& job, const MapInfo& map);

}  // namespace patchcensus
