// Cuts the regions of a table into batches, each of which is counted as a small job of its own.
#pragma once

#include "analyses/inputs.h"
#include "regions/paged_set.h"

namespace patchcensus {

// The pages that a job counts, with their middles moved to cells within its window on `map`. It
// refuses a set with flaws, unless the job skips those. Requires: the job has been fitted.
[[nodiscard]] Result<PagedSet> pages_on_the_map(PagedSet set, const Job& job, const MapInfo& map);

// Those of them whose middles lie in `rect`.
[[nodiscard]] PagedSet pages_within(const PagedSet& set, const Rect& rect);

struct RegionBatch {
  std::shared_ptr<const RegionSet> set;  // Null if all were skipped.
  std::vector<SkippedRegion> skipped;
  std::vector<Region> polygons;  // As in Inputs, if they were asked for.
};

[[nodiscard]] Result<RegionBatch> batch_of_page(RegionLayer page, const Inputs& inputs,
                                                bool with_polygons);

// For a grid: pieces of `rect`, which is on the first layer, that each stand for a batch.
[[nodiscard]] std::vector<Rect> pieces_of_grid(const Rect& rect, std::span<const Inputs> layers);

// `piece` is a part of `whole`, and takes the same share of the grid's squares. So pieces that fill
// `whole` take each square once, even on a map with other cells.
[[nodiscard]] RegionBatch batch_of_squares(const Rect& piece, const Rect& whole,
                                           const Inputs& inputs, bool with_polygons);

}  // namespace patchcensus
