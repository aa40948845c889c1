// Where the zones of resampled.h lie on the grid that is asked for.
#pragma once

#include "raster/tiles/resampled.h"

namespace patchcensus {

struct Footprints {
  MapInfo map;                       // Its shape and place alone.
  std::vector<Rect> rects;           // No cell outside them has data.
  std::vector<size_t> zone_of_rect;  // Ascending.
};

[[nodiscard]] Result<Footprints> footprints_of(std::span<const Zone> zones, const TargetGrid& grid);

}  // namespace patchcensus
