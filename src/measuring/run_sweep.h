// Finds the runs of different patches that lie close together, with no index. Each row is swept
// together with itself, and with each row within reach below it.
#pragma once

#include "measuring/run_tree.h"

namespace patchcensus {

// Calls visit(a, b, the columns between them) for every such pair within that distance, and for
// some that are a little farther apart. It stops, and returns false, if `goes_on` does.
// Requires: the runs are in row-major order.
bool sweep_close_runs(const LabelledRuns& runs, const Ruler& ruler, double squared, auto visit,
                      auto goes_on) {
  std::vector<std::span<const LabelledRun>> rows;
  for (auto begin = runs.begin(); begin != runs.end();) {
    const auto end = std::ranges::upper_bound(begin, runs.end(), begin->row, {}, &CellRun::row);
    rows.emplace_back(std::exchange(begin, end), end);
  }
  for (auto upper = rows.begin(); upper != rows.end(); ++upper) {
    const Rect reach = ruler.reach({0, upper->front().row, 1, 1}, squared);
    const int64_t cols = -reach.col;
    for (auto lower = upper; lower != rows.end() && lower->front().row < reach.end_row(); ++lower) {
      auto first = lower->begin();
      for (const LabelledRun& a : *upper) {
        while (first != lower->end() && first->end_col + cols <= a.col) ++first;
        for (auto b = first; b != lower->end() && b->col < a.end_col + cols; ++b) {
          if (b->entry != a.entry) visit(a, *b, cols_between(a, *b));
        }
      }
      if (!goes_on()) return false;
    }
  }
  return true;
}

}  // namespace patchcensus
