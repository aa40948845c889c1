#include "measuring/run_tree.h"

namespace patchcensus {
namespace {

constexpr uint32_t runs_in_a_leaf = 8;

int64_t runs_in_first_child(int64_t runs) {
  return divide_up(runs, int64_t{2} * runs_in_a_leaf) * runs_in_a_leaf;
}

// The least and the greatest.
std::pair<int32_t, int32_t> first_columns_of(std::span<const LabelledRun> runs) {
  std::pair range{runs[0].col, runs[0].col};
  for (const CellRun& run : runs) {
    range = {std::min(range.first, run.col), std::max(range.second, run.col)};
  }
  return range;
}

}  // namespace

void put_in_tree_order(std::span<LabelledRun> runs) {
  if (runs.size() <= runs_in_a_leaf) return;
  const auto [west, east] = first_columns_of(runs);
  const auto [top, bottom] = std::ranges::minmax(runs, {}, &CellRun::row);
  const int64_t first = runs_in_first_child(std::ssize(runs));
  std::ranges::nth_element(runs, runs.begin() + first, {},
                           east - west > bottom.row - top.row ? &CellRun::col : &CellRun::row);
  put_in_tree_order(runs.first(first));
  put_in_tree_order(runs.subspan(first));
}

RunTree::RunTree(std::span<const LabelledRun> runs, const Ruler& ruler)
    : runs_(runs), ruler_(ruler) {
  if (runs_.empty()) return;
  nodes_.reserve(2 * divide_up(std::ssize(runs_), runs_in_a_leaf));
  nodes_.emplace_back();
  build(0, 0, runs_.size());
}

void RunTree::build(size_t node, uint32_t begin, uint32_t end) {
  Node box{runs_[begin], runs_[begin].row, runs_[begin].patch, begin, end};
  const auto take_in = [&](const CellRun& top, int32_t last_row, Place patch) {
    box.top = {std::min(box.top.row, top.row), std::min(box.top.col, top.col),
               std::max(box.top.end_col, top.end_col)};
    box.last_row = std::max(box.last_row, last_row);
    box.patch |= patch == box.patch ? 0 : several_patches;
  };
  if (end - begin <= runs_in_a_leaf) {
    for (uint32_t i = begin; i < end; ++i) take_in(runs_[i], runs_[i].row, runs_[i].patch);
  } else {
    const uint32_t middle = begin + runs_in_first_child(end - begin);
    box.children = nodes_.size();
    nodes_.resize(nodes_.size() + 2);
    build(box.children, begin, middle);
    build(box.children + 1, middle, end);
    for (const Node& child : std::span(nodes_).subspan(box.children, 2)) {
      take_in(child.top, child.last_row, child.patch);
    }
  }
  nodes_[node] = box;
}

void RunTree::improve(const LabelledRun& from, Nearest& nearest) const {
  if (!nodes_.empty() && least_to(nodes_[0], from) <= nearest.squared) {
    search(nodes_[0], from, nearest);
  }
}

void RunTree::search(const Node& node, const LabelledRun& from, Nearest& nearest) const {
  if (node.patch == from.patch) return;
  if (node.children == 0) {
    for (const LabelledRun& to : std::span(runs_).subspan(node.begin, node.end - node.begin)) {
      if (to.patch == from.patch) continue;
      const double cols = cols_between(from, to, ruler_);
      nearest =
          std::min(nearest, {ruler_.squared(from.row, to.row, cols, nearest.squared), to.patch});
    }
    return;
  }
  const Node* const children = &nodes_[node.children];
  const std::array least{least_to(children[0], from), least_to(children[1], from)};
  const size_t nearer = least[1] < least[0] ? 1 : 0;
  for (const size_t i : {nearer, 1 - nearer}) {
    const Node& child = children[i];
    if (least[i] > nearest.squared) continue;
    const bool is_close_call = least[i] > 0.9 * nearest.squared && child.patch != from.patch;
    if (is_close_call &&
        ruler_.are_all_further(from.row, child.top.row, child.last_row,
                               cols_between(from, child.top, ruler_), nearest.squared)) {
      continue;
    }
    search(child, from, nearest);
  }
}

}  // namespace patchcensus
