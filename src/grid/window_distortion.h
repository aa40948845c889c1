// How a projection distorts the moving windows of a map.
#pragma once

#include "grid/map_info.h"

namespace patchcensus {

// Of the windows that reach so many cells from each cell of `middles`. Areas and lengths are the
// worst in all that they see, and the unevenness is the worst within any one of them.
// Requires: the map has scales.
[[nodiscard]] Distortion distortion_of_windows(const MapInfo& map, const Rect& middles,
                                               int64_t reach);

}  // namespace patchcensus
