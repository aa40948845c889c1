// A packed R-tree of runs, which finds the nearest of another patch.
#pragma once

#include "grid/summary.h"
#include "metrics/measure.h"

namespace patchcensus {

// A run that knows its patch's final name.
struct LabelledRun : CellRun {
  uint32_t entry = no_patch;  // In the MeasuredPart, or no_patch once the patch is finished.
  Place patch = 0;
};
using LabelledRuns = std::vector<LabelledRun>;

// How many columns lie from the one to the other, the short way round. Zero if they share one.
[[nodiscard]] inline double cols_between(const CellRun& a, const CellRun& b, const Ruler& ruler) {
  const int64_t least_east = int64_t{b.col} - a.end_col + 1;
  const int64_t most_east = int64_t{b.end_col} - 1 - a.col;
  return ruler.cols_apart(std::max({int64_t{0}, least_east, -most_east}),
                          std::max(most_east, -least_east));
}

// At most the distance from the run to any cell in the columns of `top`, down to `last_row`.
// It errs a little downwards, so that no rounding can hide a tie.
[[nodiscard, gnu::always_inline]] inline double least_squared(const CellRun& run,
                                                              const CellRun& top, int64_t last_row,
                                                              const Ruler& ruler) {
  return ruler.least_squared(run.row, top.row, last_row, cols_between(run, top, ruler)) *
         (1 - 1e-9);
}

// The same to any cell of a rectangle within the map.
[[nodiscard]] inline double least_squared(const CellRun& run, const Rect& rect,
                                          const Ruler& ruler) {
  const CellRun top{static_cast<int32_t>(rect.row), static_cast<int32_t>(rect.col),
                    static_cast<int32_t>(rect.end_col())};
  return least_squared(run, top, rect.end_row() - 1, ruler);
}

[[nodiscard]] inline Rect rect_of(const CellRun& run) {
  return {run.col, run.row, run.length(), 1};
}

// So that each node of a RunTree is one side of a cut through its parent.
void put_in_tree_order(std::span<LabelledRun> runs);

class RunTree {
 public:
  // Each node is a stretch of `runs`. So it is fast if they follow a seam, or are in tree order.
  // Requires: both outlive it.
  RunTree(std::span<const LabelledRun> runs, const Ruler& ruler);

  // Replaces `nearest` if a run of another patch is nearer to `from`.
  void improve(const LabelledRun& from, Nearest& nearest) const;

 private:
  static constexpr Place several_patches = UINT64_MAX;

  struct Node {
    CellRun top;  // The box's first row, and its columns.
    int32_t last_row = 0;
    Place patch = 0;  // Of all its runs. This is what lets a search skip its own coast.
    uint32_t begin = 0;
    uint32_t end = 0;
    uint32_t children = 0;  // The first of two, or zero in a leaf.
  };

  void build(size_t node, uint32_t begin, uint32_t end);
  [[nodiscard]] double least_to(const Node& node, const LabelledRun& from) const {
    return least_squared(from, node.top, node.last_row, ruler_);
  }
  void search(const Node& node, const LabelledRun& from, Nearest& nearest) const;

  std::span<const LabelledRun> runs_;
  const Ruler& ruler_;
  std::vector<Node> nodes_;
};

}  // namespace patchcensus
