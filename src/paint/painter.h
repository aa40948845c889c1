// The second pass: from the labels on a rectangle's rim to the label of each of its cells.
//
//     paint(rectangle, rim) = rectangle is one canvas ? label it again and fill in its runs
//                                              : hand `rim` down to its parts, and paint each
//
// Keeping every tile's summary from the first pass would take memory in step with the area. So a
// rectangle summarizes its parts anew, a few hundred at a time, which costs one census for each
// 256-fold of area. One leaf of the merge tree is painted so.
#pragma once

#include "grid/source.h"
#include "outputs/fragment.h"
#include "paint/hand_down.h"
#include "paint/layout.h"

namespace patchcensus {

struct PaintHooks {
  FragmentSink fragments;           // Gets each block once.
  ProgressSink progress;            // If set.
  std::function<bool()> abandoned;  // If set, asked between chunks whether to give up.
};

// What is read at once: one canvas, or a row of them from a file in strips.
[[nodiscard]] Shape painting_chunk(const CellSource& source, const RasterLayout& layout);

// It gives the same fragments in the same order each time.
// Requires: `rect` is made of whole blocks, as far as the bounds allow.
[[nodiscard]] Result<> paint_rect(const CellSource& source, const Job& job,
                                  const RasterLayout& layout, const Rect& rect, RimLabels rim,
                                  const PaintHooks& hooks);

}  // namespace patchcensus
