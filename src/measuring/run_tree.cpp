#include "measuring/run_tree.h"

namespace patchcensus {
namespace {

constexpr uint32_t runs_in_a_leaf = 16;

}  // namespace

RunTree::RunTree(LabelledRuns runs, const Ruler& ruler) : runs_(std::move(runs)), ruler_(ruler) {
  if (runs_.empty()) return;
  nodes_.reserve(runs_.size() / 4 + 1);
  nodes_.emplace_back();
  build(0, 0, runs_.size());
}

// Halves the runs' first cells along their longer side. Those all differ, so neither half is empty.
void RunTree::build(size_t node, uint32_t begin, uint32_t end) {
  const auto runs = std::span(runs_).subspan(begin, end - begin);
  Node box{runs[0], runs[0].row, runs[0].patch, begin, end};
  int32_t last_col = runs[0].col;
  Place differences = 0;
  for (const LabelledRun& run : runs) {
    box.top = {std::min(box.top.row, run.row), std::min(box.top.col, run.col),
               std::max(box.top.end_col, run.end_col)};
    box.last_row = std::max(box.last_row, run.row);
    last_col = std::max(last_col, run.col);
    differences |= run.patch ^ box.patch;
  }
  if (differences != 0) box.patch = several_patches;
  const int64_t rows = box.last_row - box.top.row;
  const int64_t cols = int64_t{last_col} - box.top.col;
  if (runs.size() > runs_in_a_leaf && rows + cols > 0) {
    const auto axis = rows >= cols ? &CellRun::row : &CellRun::col;
    const int64_t middle = box.top.*axis + std::max(rows, cols) / 2;
    // Whether a run moves cannot be predicted, so it is swapped either way.
    uint32_t low = 0;
    for (LabelledRun& run : runs) {
      const uint32_t is_low = run.*axis <= middle ? 1 : 0;
      std::swap(run, runs[low]);
      low += is_low;
    }
    box.children = nodes_.size();
    nodes_.resize(nodes_.size() + 2);
    build(box.children, begin, begin + low);
    build(box.children + 1, begin + low, end);
  }
  nodes_[node] = box;
}

// It errs a little downwards, so that no rounding can hide a tie.
[[gnu::always_inline]] inline double RunTree::least_rank(const Node& node,
                                                         const LabelledRun& from) const {
  const int32_t row = std::clamp(from.row, node.top.row, node.last_row);
  return ruler_.rank(from.row, row, cols_between(from, node.top)) * (1 - 1e-9);
}

void RunTree::improve(const LabelledRun& from, Nearest& nearest) const {
  if (!nodes_.empty() && least_rank(nodes_[0], from) <= nearest.rank) {
    search(nodes_[0], from, nearest);
  }
}

void RunTree::search(const Node& node, const LabelledRun& from, Nearest& nearest) const {
  if (node.patch == from.patch) return;
  if (node.children == 0) {
    for (const LabelledRun& to : std::span(runs_).subspan(node.begin, node.end - node.begin)) {
      const int64_t cols = cols_between(from, to);
      const double rank = ruler_.rank(from.row, to.row, cols);
      if (rank > nearest.rank || to.patch == from.patch) continue;
      nearest = std::min(nearest, {rank, to.patch, ruler_.squared(from.row, to.row, cols)});
    }
    return;
  }
  const Node* const children = &nodes_[node.children];
  const std::array ranks{least_rank(children[0], from), least_rank(children[1], from)};
  const size_t nearer = ranks[1] < ranks[0] ? 1 : 0;
  for (const size_t i : {nearer, 1 - nearer}) {
    if (ranks[i] <= nearest.rank) search(children[i], from, nearest);
  }
}

}  // namespace patchcensus
