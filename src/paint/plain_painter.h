// A labelled map from the plain labelers, on one thread and with no merge tree.
#pragma once

#include "paint/painter.h"

namespace patchcensus {

// The same cells as paint_rect gives for the whole of the bounds. It keeps every patch in memory.
[[nodiscard]] Result<> paint_plainly(const CellSource& source, const Job& job,
                                     const RasterLayout& layout, const PaintHooks& hooks);

}  // namespace patchcensus
