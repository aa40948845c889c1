// The runs of a tile that has just been labeled, sorted by the piece of a patch that they are in.
#pragma once

#include "label/scan.h"
#include "metrics/measure.h"

namespace patchcensus {

// Keeps its memory from tile to tile.
class TilePieces {
 public:
  void sort_runs(const Cells& cells, const Rect& tile, const Scan& scan, const Frame& frame);

  // Of each piece as if it were a whole patch, by ascending first cell.
  [[nodiscard]] const std::vector<PatchFacts>& facts() const { return facts_; }

  [[nodiscard]] std::span<const CellRun> runs_of(size_t piece) const {
    return {&runs_[starts_[piece]], starts_[piece + 1] - starts_[piece]};
  }

 private:
  std::vector<uint32_t> piece_of_label_;
  std::vector<PatchFacts> facts_;
  std::vector<uint32_t> starts_;  // Of each piece's runs, and one past the last.
  std::vector<CellRun> runs_;
};

// The least rectangle that holds both.
[[nodiscard]] inline Rect box_around(const Rect& a, const Rect& b) {
  const int64_t col = std::min(a.col, b.col);
  const int64_t row = std::min(a.row, b.row);
  return {col, row, std::max(a.end_col(), b.end_col()) - col,
          std::max(a.end_row(), b.end_row()) - row};
}

}  // namespace patchcensus
