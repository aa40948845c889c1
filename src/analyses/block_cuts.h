// How to cut a pass that writes a raster, so that no cut goes through a block.
#pragma once

#include "analyses/inputs.h"
#include "paint/painter.h"

namespace patchcensus {

// Cuts are counted from the window's corner. Only for the whole map are they those of its shards.
// `weight` is as in WorkArea.
[[nodiscard]] WorkArea block_work_area(const Inputs& inputs, const PlanSettings& plan,
                                       double weight);

// The same if the job has outputs, and otherwise the map's shards, as far as they meet `bounds`.
[[nodiscard]] WorkArea tile_work_area(const Inputs& inputs, const Rect& bounds,
                                      const PlanSettings& plan, double weight);

// For a raster whose cells each stand for `stride` x `stride` of the map's. It counts the raster's.
[[nodiscard]] WorkArea coarse_work_area(const RasterLayout& layout, int64_t stride, double weight);

// Row by row, with the first tile in the rectangle's own corner.
[[nodiscard]] std::vector<Rect> tiles_from_corner(const Rect& rect, Shape tile);

}  // namespace patchcensus
