// All of a measure but its `finish`, for those that need the mean position of a patch's cells.
// On a longitude/latitude map, larger cells weigh more.
#pragma once

#include "metrics/measure.h"

namespace patchcensus {

struct PositionSums {
  const MeasureContext& job;

  // Positions are doubled, so that the centre of a cell is a whole number.
  struct State {
    Uint128 size = 0;
    Uint128 cols = 0;
    Uint128 rows = 0;

    auto fields() { return std::tie(size, cols, rows); }
    [[nodiscard]] double mean(Uint128 sum) const {
      return static_cast<double>(sum) / static_cast<double>(2 * size);
    }
  };

  [[nodiscard]] State of(const PatchPiece& piece) const {
    State sums;
    for (const CellRun& run : piece.runs) {
      const uint64_t size = job.size_of_cell(run.row) * run.length();
      combine(sums, {size, Uint128{size} * static_cast<uint64_t>(int64_t{run.col} + run.end_col),
                     Uint128{size} * static_cast<uint64_t>(2 * int64_t{run.row} + 1)});
    }
    return sums;
  }

  [[nodiscard]] State plainly(const PlainPatch& patch) const {
    State sums;
    for (const auto [col, row] : patch.cells) {
      const Uint128 size = job.size_of_cell(row);
      combine(sums, {size, size * (2 * col + 1), size * (2 * row + 1)});
    }
    return sums;
  }

  static void combine(State& sums, const State& more) {
    sums = {sums.size + more.size, sums.cols + more.cols, sums.rows + more.rows};
  }

  static void shift(State& sums, int64_t cols) { sums.cols += 2 * sums.size * cols; }
};

}  // namespace patchcensus
