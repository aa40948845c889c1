#include "measuring/hidden_runs.h"

namespace patchcensus {
namespace {

HiddenRun with_sight(const LabelledRun& run, Shape gaps, const Ruler& ruler) {
  const Shape sight = ruler.sight(run.row, gaps);
  return {run, static_cast<int32_t>(sight.cols), static_cast<int32_t>(sight.rows)};
}

// For each run, the most rows from any of its cells to the next cell above or below, if it has one.
std::vector<int32_t> gaps_in_columns(const LabelledRuns& runs, const Rect& tile) {
  std::vector<int32_t> gaps(runs.size());
  std::vector<int32_t> last;
  for (const int32_t down : {1, -1}) {
    last.assign(tile.cols, INT32_MAX);  // For each column, its last cell's row times `down`.
    for (size_t step = 0; step < runs.size(); ++step) {
      const size_t i = down > 0 ? step : runs.size() - 1 - step;
      const int32_t row = runs[i].row * down;
      int32_t farthest = row;
      for (int32_t& before : std::span(last).subspan(runs[i].col - tile.col, runs[i].length())) {
        farthest = std::min(farthest, std::exchange(before, row));
      }
      gaps[i] = std::max(gaps[i], row - farthest);
    }
  }
  return gaps;
}

}  // namespace

HiddenRuns hidden_in_tile(const LabelledRuns& runs, const Rect& tile, const MeasureContext& job) {
  const auto gap_before = [&](size_t i) {
    const bool has_one = i > 0 && i < runs.size() && runs[i - 1].row == runs[i].row;
    return has_one ? runs[i].col - runs[i - 1].end_col + 1 : 1;
  };
  const std::vector<int32_t> rows = gaps_in_columns(runs, tile);
  HiddenRuns hidden;
  for (size_t i = 0; i < runs.size(); ++i) {
    const HiddenRun run =
        with_sight(runs[i], {std::max(gap_before(i), gap_before(i + 1)), rows[i]}, job.ruler);
    if (!job.holds_all_of(tile, run.in_sight())) hidden.push_back(run);
  }
  return hidden;
}

void add_hidden_at_seam(const LabelledRuns& first, const LabelledRuns& second, Side side,
                        const Ruler& ruler, HiddenRuns& hidden) {
  const bool upright = is_upright(side);
  const auto start = [&](const CellRun& run) { return upright ? run.row : run.col; };
  const auto end = [&](const CellRun& run) { return upright ? run.row + 1 : run.end_col; };
  for (auto a = first.begin(), b = second.begin(); a != first.end() && b != second.end();) {
    const int32_t from = std::max(start(*a), start(*b));
    const int32_t until = std::min(end(*a), end(*b));
    if (from < until) {
      const Shape gaps = upright ? Shape{b->col - a->col, 0} : Shape{0, b->row - a->row};
      for (LabelledRun run : {*a, *b}) {
        if (!upright) static_cast<CellRun&>(run) = {run.row, from, until};
        hidden.push_back(with_sight(run, gaps, ruler));
      }
    }
    ++(end(*a) == until ? a : b);
  }
}

}  // namespace patchcensus
