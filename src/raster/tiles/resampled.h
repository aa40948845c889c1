// Brings rasters in any CRSs onto one grid, by nearest neighbour.
//
// A cell takes the class beneath its centre, from the uppermost zone that has data there. So it
// depends on nothing but its own place, and no ground is counted twice.
//
// PROJ moves a point every 32 cells, and the places between are interpolated. The curvature of
// those points bounds the error, and a centre which lies that close to a side of a source's cell
// goes through PROJ itself. Near a pole or 180 degrees all of them do. See
// journal/published-maps.md.
#pragma once

#include "raster/open_raster.h"

namespace patchcensus {

// A raster, or tiles that lie on one grid.
struct Zone {
  MapInfo info;
  std::vector<Rect> tiles;  // All else is a gap.

  // A zone is closed while other zones are read, so that its files are too.
  std::function<Result<std::shared_ptr<const CellSource>>()> open;
};

// `zones` run from the lowest to the uppermost. The first answers for all about their classes, and
// whether any has changed.
[[nodiscard]] Result<StoredRaster> resampled(std::vector<Zone> zones, const TargetGrid& grid);

[[nodiscard]] Result<StoredRaster> resampled(const std::shared_ptr<const CellSource>& map,
                                             const TargetGrid& grid);

// Every result from such a map has this among its warnings.
inline constexpr std::string_view note_on_resampling =
    "The map was resampled by nearest neighbour when it was imported, which changes its edges and "
    "its smallest patches; compare it only with maps that were made the same way.";

}  // namespace patchcensus
