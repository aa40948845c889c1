// A packed R-tree of runs, which finds the nearest one that belongs to another patch.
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

// How many columns lie from the one to the other, or zero if they share one.
[[nodiscard]] inline int64_t cols_between(const CellRun& a, const CellRun& b) {
  return std::max({int64_t{0}, int64_t{a.col} - b.end_col + 1, int64_t{b.col} - a.end_col + 1});
}

// The least and the greatest. Requires: there are some runs.
[[nodiscard]] std::pair<int32_t, int32_t> first_columns_of(std::span<const LabelledRun> runs);

// Roughly along a Hilbert curve. Requires: there are some, in row-major order.
[[nodiscard]] LabelledRuns in_hilbert_order(const LabelledRuns& runs);

class RunTree {
 public:
  // Each node is a stretch of `runs`. So it is fast if they follow a seam or a Hilbert curve.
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
  [[nodiscard]] double least_rank(const Node& node, const LabelledRun& from) const;
  void search(const Node& node, const LabelledRun& from, Nearest& nearest) const;

  std::span<const LabelledRun> runs_;
  const Ruler& ruler_;
  std::vector<Node> nodes_;
};

}  // namespace patchcensus
