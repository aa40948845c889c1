// Reads a rectangle together with the cells round it, on which its core areas depend.
#pragma once

#include "grid/frame.h"
#include "grid/source.h"

namespace patchcensus {

// Sets `cells` to `rect` and all of the landscape within the frame's edge depth of it. If the
// landscape wraps, the margin goes on past the antimeridian, in columns that lie outside the map.
[[nodiscard]] Result<> read_with_margin(const CellSource& source, const Rect& rect,
                                        const Frame& frame, Cells& cells);

}  // namespace patchcensus
