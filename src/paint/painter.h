// The last pass: from the labels on a leaf's rim to the label of each of its cells. It goes down to
// each tile (census/descent.h), labels that again, and fills in its runs.
#pragma once

#include "grid/source.h"
#include "outputs/fragment.h"
#include "paint/layout.h"

namespace patchcensus {

// What each cell of a whole patch holds. It is asked about pieces too, and that answer is not used.
using LabelOfPatch = std::function<double(const Patch&)>;

[[nodiscard]] std::vector<double> labels_of(std::span<const Patch> patches,
                                            const LabelOfPatch& label_of);

struct PaintHooks {
  FragmentSink fragments;           // Gets each block once.
  ProgressSink progress;            // If set.
  std::function<bool()> abandoned;  // If set, asked between chunks whether to give up.
};

// What is read at once: one canvas, or a row of them from a file in strips. `stored` is the
// source's own chunk.
[[nodiscard]] Shape painting_chunk(Shape stored, const RasterLayout& layout);
[[nodiscard]] Shape painting_chunk(const CellSource& source, const RasterLayout& layout);

// It gives the same fragments in the same order each time.
// Requires: `rect` is made of whole blocks, as far as the bounds allow.
[[nodiscard]] Result<> paint_rect(const CellSource& source, const Job& job,
                                  const RasterLayout& layout, const Rect& rect,
                                  std::vector<double> rim, const LabelOfPatch& label_of,
                                  const PaintHooks& hooks);

}  // namespace patchcensus
