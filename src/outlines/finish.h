// The end of an outline: either its patch is whole, or it has grown too large to hold.
#pragma once

#include "outlines/corners.h"

namespace patchcensus {

// False if so few corners need no check.
[[nodiscard]] bool may_have_too_many_vertices(uint64_t corners);

// For the corners that a patch has within `rect`, which it may simplify. It fails only if the whole
// outline would have too many vertices, so no tiling refuses a smaller one.
[[nodiscard]] Result<> check_outline_so_far(const PatchFacts& patch, const Rect& rect,
                                            Corners& corners);

// As WKB.
[[nodiscard]] Result<std::string> finish_outline(const PatchFacts& patch, Corners corners,
                                                 const MapInfo& map);

}  // namespace patchcensus
