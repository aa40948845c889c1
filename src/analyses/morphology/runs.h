// One layer of a tile as runs of cells, each of which knows its piece.
#pragma once

#include <optional>

#include "analyses/morphology/pieces.h"
#include "label/erode.h"
#include "label/scan.h"

namespace patchcensus::morphology {

// The columns of one row that are all in a set, or all outside it.
struct Run {
  int64_t begin = 0;
  int64_t end = 0;
  uint32_t piece = no_patch;
  bool is_in_set = false;
};

// Those of a run's cells that lie in the columns of `rect`. Requires: `cells` hold the run.
[[nodiscard]] inline std::span<uint8_t> cells_of(const Run& run, int64_t row, const Rect& rect,
                                                 Cells& cells) {
  const int64_t begin = std::max(run.begin, rect.col);
  const int64_t end = std::max(begin, std::min(run.end, rect.end_col()));
  return {cells.at(begin, row), cells.at(end, row)};
}

// The key of a piece that has only these cells. On a globe, they may lie past the antimeridian.
[[nodiscard]] Key key_of_run(int64_t row, int64_t begin, int64_t end, const Frame& frame);

// Keeps its memory from tile to tile.
class Runs {
 public:
  // Finds the runs within `rect` and labels the set by the frame's rule. If `other_rule` is given,
  // it labels the other cells by that. It appends the key of each piece to `keys`.
  void label(const CellBits& set, const Rect& rect, const Frame& frame,
             std::optional<Connectivity> other_rule, std::vector<Key>& keys);

  // These require that the row or the cell lies within that rectangle.
  [[nodiscard]] std::span<const Run> of_row(int64_t row) const {
    return {&runs_[first_run_[row - rect_.row]], runs_.data() + first_run_[row - rect_.row + 1]};
  }
  // Begins with the run that holds the cell, and ends with its row.
  [[nodiscard]] std::span<const Run> from(int64_t col, int64_t row) const;

  [[nodiscard]] std::vector<Span> along(const Line& line) const;

 private:
  void number_pieces(const Scan& scan, bool of_set, const Frame& frame, std::vector<Key>& keys);

  Rect rect_;
  std::vector<uint32_t> first_run_;  // For each row, and one past the last.
  std::vector<Run> runs_;
};

}  // namespace patchcensus::morphology
