// The runs of a tile that has just been labeled, sorted by the piece of a patch that they are in.
#pragma once

#include "grid/summary.h"
#include "label/scan.h"
#include "metrics/measure.h"

namespace patchcensus {

// Keeps its memory from tile to tile.
class TilePieces {
 public:
  // Requires: `scan` stays as it is while this is used.
  void sort_runs(const Cells& cells, const Rect& tile, const Scan& scan, const Frame& frame);

  // Of each piece as if it were a whole patch, by ascending first cell.
  [[nodiscard]] const std::vector<PatchFacts>& facts() const { return facts_; }

  [[nodiscard]] std::span<const CellRun> runs_of(size_t piece) const {
    return {&runs_[starts_[piece]], starts_[piece + 1] - starts_[piece]};
  }

  // Calls visit(run, its piece) for each run that holds data, in row-major order.
  void for_each_run(auto visit) const {
    const Scan& scan = *scan_;
    for (int64_t y = 0; y < tile_.rows; ++y) {
      for (uint32_t run = scan.first_run[y], end = scan.first_run[y + 1]; run < end; ++run) {
        const uint32_t piece = piece_of_label_[scan.run_label[run]];
        if (piece == no_patch) continue;
        const int64_t end_col = run + 1 < end ? scan.run_col[run + 1] : tile_.cols;
        visit(CellRun{static_cast<int32_t>(tile_.row + y),
                      static_cast<int32_t>(tile_.col + scan.run_col[run]),
                      static_cast<int32_t>(tile_.col + end_col)},
              piece);
      }
    }
  }

 private:
  const Scan* scan_ = nullptr;
  Rect tile_;
  std::vector<uint32_t> piece_of_label_;
  std::vector<PatchFacts> facts_;
  std::vector<uint32_t> starts_;  // Of each piece's runs, and one past the last.
  std::vector<CellRun> runs_;
};

}  // namespace patchcensus
