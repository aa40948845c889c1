// Puts the windows' values together as a raster.
//
//     . . . . . .       With a stride, a cell of the raster stands for a square of the map's cells,
//     . x . . x .       and holds the value of the window around its middle. The pass then cuts the
//     . . . . . .       raster and not the map, so that no cut goes through a block.
#pragma once

#include "analyses/focal/focal.h"

namespace patchcensus {

inline constexpr const char* focal_output = "focal";

// The part of `bounds` that begins at the first window's middle.
[[nodiscard]] inline Rect middles_in(const Rect& bounds, int64_t stride) {
  const int64_t first = stride / 2;
  return {bounds.col + first, bounds.row + first, bounds.cols - first, bounds.rows - first};
}

// Refuses a raster that would have too many blocks, even at this stride.
[[nodiscard]] Result<> check_focal_size(const Rect& bounds, int64_t stride);

[[nodiscard]] RasterLayout focal_layout(const Inputs& inputs, int64_t stride);

[[nodiscard]] PassPointer focal_pass(Inputs inputs, const FocalQuestion& asked, Cost cost);

// For `verify`.
[[nodiscard]] Result<ResultDocument> map_plainly(const Inputs& inputs, const FocalQuestion& asked);

}  // namespace patchcensus
