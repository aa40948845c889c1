#pragma once

#include "grid/row_span.h"
#include "label/label_tile.h"

namespace patchcensus {

// Gives each run of the tile that find_patches has just labeled, row by row, with its patch or
// no_patch.
void for_each_run(const Labeler& labeler, const Rect& tile, const auto& take) {
  const Scan& scan = labeler.scan();
  for (int64_t row = 0; row < tile.rows; ++row) {
    const uint32_t end = scan.first_run[row + 1];
    for (uint32_t run = scan.first_run[row]; run < end; ++run) {
      const int64_t end_col = run + 1 < end ? scan.run_col[run + 1] : tile.cols;
      take(RowSpan{static_cast<int32_t>(tile.row + row),
                   static_cast<int32_t>(tile.col + scan.run_col[run]),
                   static_cast<int32_t>(tile.col + end_col)},
           labeler.patch_of_run(run));
    }
  }
}

}  // namespace patchcensus
