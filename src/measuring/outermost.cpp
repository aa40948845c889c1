#include "measuring/outermost.h"

namespace patchcensus {
namespace {

// In each column, the first cell on the way from `first_row` to `last_row`.
LabelledRuns first_in_each_column(const ClassPlane& plane, const Rect& tile, int64_t first_row,
                                  int64_t last_row) {
  const int64_t step = first_row < last_row ? 1 : -1;
  LabelledRuns runs;
  runs.reserve(tile.cols);
  std::array<CellRun, ClassPlane::strip_cols> by_first_col;
  for (int64_t col = tile.col; col < tile.end_col(); col += ClassPlane::strip_cols) {
    uint32_t bare = UINT32_MAX;
    uint32_t first_cols = 0;
    const uint32_t* word = plane.word_at(col, first_row);
    for (int64_t row = first_row; row != last_row + step; row += step, word += step) {
      if ((*word & bare) == 0) continue;
      ClassPlane::for_each_run_in(*word & bare, col, row, [&](const CellRun& run) {
        by_first_col[run.col - col] = run;
        first_cols |= 1U << (run.col - col);
      });
      bare &= ~*word;
      if (bare == 0) break;
    }
    for (; first_cols != 0; first_cols &= first_cols - 1) {
      runs.push_back({by_first_col[std::countr_zero(first_cols)]});
    }
  }
  return runs;
}

}  // namespace

std::array<LabelledRuns, 4> outermost_in_tile(std::span<const CellRun> runs,
                                              const ClassPlane& plane, const Rect& tile) {
  std::vector<std::pair<int32_t, int32_t>> ends(tile.rows, {INT32_MAX, 0});
  for (const CellRun& run : runs) {
    auto& [col, end_col] = ends[run.row - tile.row];
    col = std::min(col, run.col);
    end_col = std::max(end_col, run.end_col);
  }
  std::array<LabelledRuns, 4> sides;
  for (const Side side : {west, east}) sides[side].reserve(std::min(ends.size(), runs.size()));
  for (auto row = static_cast<int32_t>(tile.row); row < tile.end_row(); ++row) {
    const auto [col, end_col] = ends[row - tile.row];
    if (end_col == 0) continue;
    sides[west].push_back({{row, col, col + 1}});
    sides[east].push_back({{row, end_col - 1, end_col}});
  }
  sides[north] = first_in_each_column(plane, tile, sides[west].front().row, sides[west].back().row);
  sides[south] = first_in_each_column(plane, tile, sides[west].back().row, sides[west].front().row);
  return sides;
}

LabelledRuns overlay(const LabelledRuns& front, const LabelledRuns& back, Side side) {
  const bool upright = is_upright(side);
  const auto start = [&](const CellRun& run) { return upright ? run.row : run.col; };
  const auto end = [&](const CellRun& run) { return upright ? run.row + 1 : run.end_col; };
  LabelledRuns both;
  both.reserve(front.size() + back.size());
  auto next = front.begin();
  for (const LabelledRun& run : back) {
    for (int32_t at = start(run); at < end(run);) {
      while (next != front.end() && end(*next) <= at) both.push_back(*next++);
      if (next != front.end() && start(*next) <= at) {
        at = end(*next);
        continue;
      }
      const int32_t until = next == front.end() ? end(run) : std::min(end(run), start(*next));
      both.push_back(run);
      if (!upright) static_cast<CellRun&>(both.back()) = {run.row, at, until};
      at = until;
    }
  }
  both.insert(both.end(), next, front.end());
  return both;
}

}  // namespace patchcensus
