// Writes a map as a folder of GeoTIFF tiles, which tile_set.h reads back.
#pragma once

#include <string>
#include <vector>

#include "grid/source.h"

namespace patchcensus {

// Each of `tiles` becomes a file ROW-COL.tif, named after its first cell, unless it is a gap.
// The folder must be new. It appears whole or not at all, since missing tiles would pass for gaps.
[[nodiscard]] Result<> write_tiles(const CellSource& source, const std::vector<Rect>& tiles,
                                   const std::string& folder, int threads,
                                   const ProgressSink& progress);

}  // namespace patchcensus
