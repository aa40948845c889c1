// How to cut a pass that writes a raster, so that no cut goes through a block.
#pragma once

#include "analyses/inputs.h"
#include "paint/painter.h"

namespace patchcensus {

// Cuts are counted from the window's corner. Only for the whole map are they those of its shards.
// `weight` is as in WorkArea.
[[nodiscard]] WorkArea block_work_area(const Inputs& inputs, const PlanSettings& plan,
                                       double weight);

// Row by row, with the first tile in the rectangle's own corner.
[[nodiscard]] std::vector<Rect> tiles_from_corner(const Rect& rect, Shape tile);

}  // namespace patchcensus
