// The end of an outline: either its patch is whole, or it has grown too large to hold.
#pragma once

#include "outlines/corners.h"

namespace patchcensus {

// For the corners that a patch has within `rect`, which it may simplify. It fails only if the whole
// outline would have too many vertices, so no tiling refuses a smaller one.
[[nodiscard]] Result<> check_outline_so_far(const PatchFacts& patch, const Rect& rect,
                                            Corners& corners);

// For all the unfinished patches of `rect` together.
[[nodiscard]] Result<> check_unfinished_outlines(std::span<const Corners> outlines,
                                                 const Rect& rect);

// As WKB.
[[nodiscard]] Result<std::string> finish_outline(const PatchFacts& patch, Corners corners,
                                                 const MapInfo& map);

}  // namespace patchcensus
