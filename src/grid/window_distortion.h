// How a projection distorts the moving windows of a map.
#pragma once

#include "grid/map_info.h"

namespace patchcensus {

// Evenly spaced middles along one axis. A window that the map's edge cuts is a part of one further
// in.
[[nodiscard]] std::vector<int64_t> middles_to_try(int64_t first, int64_t last, int64_t reach,
                                                  int64_t cells);

// Of the windows that reach so many cells from each cell of `middles`. Areas and lengths are the
// worst in all that they see, and the unevenness is the worst within any one of them.
// Requires: the map has scales.
[[nodiscard]] Distortion distortion_of_windows(const MapInfo& map, const Rect& middles,
                                               int64_t reach);

}  // namespace patchcensus
