// The second pass: from the labels on a region's rim to the label of each of its cells.
//
//     paint(region, rim) = region is one sheet ? label it again and fill in its runs
//                                              : hand `rim` down to its parts, and paint each
//
// Keeping every tile's summary from the first pass would take memory in step with the area. So a
// region surveys its parts anew, a few hundred at a time, which costs one census for each 256-fold
// of area. One leaf of the merge tree is painted so.
#pragma once

#include "grid/source.h"
#include "paint/hand_down.h"
#include "paint/piece.h"

namespace patchcensus {

struct PaintHooks {
  PieceSink pieces;                 // Gets each block once.
  ProgressSink progress;            // If set.
  std::function<bool()> abandoned;  // If set, asked between chunks whether to give up.
};

// What is read at once: one sheet, or a row of them from a file in strips.
[[nodiscard]] Shape painting_chunk(const CellSource& source, const LabelLayout& layout);

// It gives the same pieces in the same order each time.
// Requires: `region` is made of whole blocks, as far as the bounds allow.
[[nodiscard]] Result<> paint_region(const CellSource& source, const Job& job,
                                    const LabelLayout& layout, const Rect& region, RimLabels rim,
                                    const PaintHooks& hooks);

}  // namespace patchcensus
