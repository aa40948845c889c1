// Which summaries a process remembers, and under which keys (journal/pyramid.md).
//
//     . # # # # # .      Where one reclass is used on the same land again and again, the squares of
//     # # A A b # #      a quadtree are remembered, from one block up: A, b and c here. A new
//     # c A A # # .      shape then labels only the blocks on its border (#).
//     # # # # # . .
//
// So is a shape's whole part of a pack, border and all, for when that very shape comes again.
#pragma once

#include "census/job.h"
#include "index/map_index.h"

namespace patchcensus {

// All that the patches of `map` depend on in this job, apart from the landscape's shape. It has
// every option but those that are known not to matter, so a new option is safe.
[[nodiscard]] std::string key_of_patches(const Job& job, const PackedMap& map);

// Says which cells of `rect` belong to the landscape. Requires: it lies within one pack.
[[nodiscard]] std::string key_of_shape(const MapIndex& index, const Rect& rect);

// For one thread. Its keys are for process_memo().
class SummaryPyramid {
 public:
  // Requires: the job needs only totals and no single patch, and all three outlive this.
  SummaryPyramid(const MapIndex& index, const Job& job, const MapInfo& map)
      : index_(index), job_(job), map_(map) {}

  // Empty unless the source vouches for the cells, and they are enough to be worth remembering.
  [[nodiscard]] std::string key_of(const Rect& rect, bool may_be_cut);

  // Notes that this part of a pack is needed, and says whether its blocks often were before.
  [[nodiscard]] bool is_popular(const Rect& part);

 private:
  [[nodiscard]] const std::string& key_of_job(const PackedMap& map);

  const MapIndex& index_;
  const Job& job_;
  const MapInfo& map_;
  std::pair<const PackedMap*, std::string> key_of_job_;
};

// The pack that holds the first cell of `rect`.
[[nodiscard]] inline Rect pack_at(const Rect& rect, const MapInfo& map) {
  return intersect(tile_at(rect.col, rect.row, {pack_side, pack_side}), map.rect());
}

// Whether `rect` is a square of the quadtree.
[[nodiscard]] bool is_square_of_pyramid(const Rect& rect);

}  // namespace patchcensus
