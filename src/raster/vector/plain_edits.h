// The slow, obvious twin of edits/edited_source.h. GDAL's rasterizer burns the polygons, each cell
// is tested against each segment near it, and PROJ moves each cell's centre onto the mask.
#pragma once

#include "edits/edited_source.h"

namespace patchcensus {

// For one thread. Requires: GDAL is loaded.
[[nodiscard]] Result<std::shared_ptr<const CellSource>> plainly_edited(
    std::shared_ptr<const CellSource> map, std::shared_ptr<const PlacedChanges> changes,
    EditTerms terms);

}  // namespace patchcensus
