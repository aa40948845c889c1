#pragma once

#include "edits/changes.h"

namespace patchcensus {

// What drawing them in `rect` takes, in cells of a plain census. It does not draw them.
[[nodiscard]] double cost_of_drawing(const PlacedChanges& changes, const MapInfo& map,
                                     const Rect& rect);

}  // namespace patchcensus
