// From a pack's chips to the very summary that labeling a region's cells there would give.
#pragma once

#include "grid/reclass.h"
#include "grid/row_span.h"
#include "grid/summary.h"
#include "index/chips/pack_chips.h"

namespace patchcensus {

// Whether each side of `rect` that is a seam follows the sides of chips.
[[nodiscard]] bool suits_chips(const Rect& rect, const Frame& frame);

// Of `rect`, where all but `spans` is no-data. Nothing if a chip is malformed.
// Requires: `rect` suits chips and lies within the pack, its strips are loaded, the spans lie
// within it in row-major order, and the frame has no edge depth.
[[nodiscard]] std::optional<Summary> label_chips(const PackChips& chips,
                                                 std::span<const RowSpan> spans, const Rect& rect,
                                                 const Frame& frame, const Reclass& reclass,
                                                 Findings& findings, const BatchSink& enclosed);

}  // namespace patchcensus
