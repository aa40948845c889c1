// The shape of a labelled map, and what its cells hold.
//
// It covers the job's window exactly, in square blocks counted from the window's own corner. Each
// block is stored as one TIFF tile at full size and, on a large map, one for each overview. So
// whoever paints a block can finish it alone.
#pragma once

#include <vector>

#include "census/job.h"

namespace patchcensus {

inline constexpr int64_t least_block_side = 16;  // TIFF wants multiples of this.

// What a cell outside every patch holds. No id and no area is zero.
inline constexpr double no_label = 0;

struct LabelLayout {
  Rect bounds;
  int64_t block_side = labelled_block_side;
  bool is_float = false;  // Float64, or else UInt32.

  [[nodiscard]] int64_t blocks_across() const { return divide_up(bounds.cols, block_side); }
  [[nodiscard]] uint64_t blocks_in(const Rect& rect) const {
    return divide_up(rect.cols, block_side) * divide_up(rect.rows, block_side);
  }

  // How many cells along a side each level takes as one. The first level is the map itself.
  [[nodiscard]] std::vector<int64_t> reductions() const;

  // Tiles are numbered level by level, and within a level row by row.
  [[nodiscard]] uint64_t tile_count() const { return reductions().size() * blocks_in(bounds); }
  [[nodiscard]] uint32_t tile_at(size_t level, int64_t col, int64_t row) const;
};

// Requires: the job asks for labels, and check_job has passed.
[[nodiscard]] LabelLayout label_layout(const Job& job, const MapInfo& map,
                                       int64_t block_side = labelled_block_side);

// No more of the job than decides what the patches are.
[[nodiscard]] inline Job bare(const Job& job) {
  return {.connectivity = job.connectivity, .reclass = job.reclass, .window = job.window};
}

// What each cell of a whole patch holds. A double is exact for every id and count.
[[nodiscard]] double label_of(const Patch& patch, const Job& job, const MapInfo& map);

}  // namespace patchcensus
