// Reads a rectangle together with the cells round it, on which its summary may depend.
#pragma once

#include "grid/frame.h"
#include "grid/source.h"

namespace patchcensus {

// A rectangle of the map, and how many columns further east it lies as part of a margin.
struct MarginPart {
  Rect rect;
  int64_t shift = 0;
};

// What `rect` and its margin are made of: one part, or more if they cross the antimeridian.
[[nodiscard]] std::vector<MarginPart> parts_with_margin(const Rect& rect, const Frame& frame);

// Sets `cells` to `rect` and all of the landscape within the frame's margin of it. If the
// landscape wraps, the margin goes on past the antimeridian, in columns that lie outside the map.
[[nodiscard]] Result<> read_with_margin(const CellSource& source, const Rect& rect,
                                        const Frame& frame, Cells& cells);

}  // namespace patchcensus
