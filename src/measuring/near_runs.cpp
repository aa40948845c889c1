#include "measuring/near_runs.h"

#include "measuring/run_tree.h"

namespace patchcensus {

NearRuns::NearRuns(const MeasureContext& job, DisjointSets& sets)
    : ruler_(job.ruler),
      squared_(job.squared_gap),
      far_(ruler_.longest_straight(ruler_.longest_straight(squared_)) * (1 + 1e-9)),
      sets_(sets) {}

// So small that all cells of two such squares that touch lie within the gap, anywhere in the tile.
// The sides are given as powers of two. They are negative if even single cells are too large.
Shape NearRuns::square_in(const Rect& tile) const {
  double width = 0;
  double height = 0;
  for (int64_t row = tile.row; row < tile.end_row(); ++row) {
    width = std::max(width, ruler_.squared(row, row, 1));
    height = std::max(height, ruler_.squared(row, std::min(row + 1, tile.end_row() - 1), 0));
  }
  const auto side = [&](double step) {
    const double cells = std::sqrt(0.48 * squared_ / step);  // Less than half, for the ellipsoid.
    return static_cast<int64_t>(std::bit_width(static_cast<uint32_t>(std::fmin(cells, 1e6) + 1))) -
           2;
  };
  return {side(width), side(height)};
}

// This finds most of the pairs in one pass, so that the search meets large nodes of one group.
void NearRuns::unite_by_squares(const GroupRuns& all, const Rect& tile) {
  if (!square_) square_ = square_in(tile);
  const auto [col_bits, row_bits] = *square_;
  if (std::min(col_bits, row_bits) < 0) return;
  std::vector<uint32_t> own((tile.cols >> col_bits) + 3, no_patch);  // A member in each square.
  std::vector<uint32_t> above = own;
  int64_t band = 0;
  for (const GroupRun& run : all) {
    for (int turns = 0; band != (run.row - tile.row) >> row_bits; ++turns) {
      band = turns == 0 ? band + 1 : (run.row - tile.row) >> row_bits;
      std::swap(own, above);
      std::ranges::fill(own, no_patch);
    }
    const int64_t last = 1 + ((run.end_col - 1 - tile.col) >> col_bits);
    for (int64_t i = 1 + ((run.col - tile.col) >> col_bits); i <= last; ++i) {
      if (own[i] == no_patch) {
        for (const uint32_t other :
             {own[i - 1], own[i + 1], above[i - 1], above[i], above[i + 1]}) {
          if (other != no_patch) sets_.unite(other, run.member);
        }
        own[i] = run.member;
      }
      if (sets_.parent(own[i]) != sets_.parent(run.member)) sets_.unite(own[i], run.member);
    }
  }
}

void NearRuns::unite_within(const GroupRuns& all, const Rect& tile) {
  unite_by_squares(all, tile);
  runs_ = all;
  for (GroupRun& run : runs_) run.member = sets_.find(run.member);
  nodes_.clear();
  if (!all.empty()) search(add_node(0, all.size()));
}

void NearRuns::unite_between(const GroupRuns& first, const GroupRuns& second) {
  if (first.empty() || second.empty()) return;
  runs_ = first;
  runs_.insert(runs_.end(), second.begin(), second.end());
  nodes_.clear();
  const uint32_t node = add_node(0, first.size());
  search(node, add_node(first.size(), runs_.size()));
}

uint32_t NearRuns::add_node(uint32_t begin, uint32_t end) {
  const GroupRun first = runs_[begin];
  Node node{first, first.row, first.col, begin, end};
  uint32_t differences = 0;
  for (const GroupRun& run : std::span(runs_).subspan(begin, end - begin)) {
    node.top = {std::min(node.top.row, run.row), std::min(node.top.col, run.col),
                std::max(node.top.end_col, run.end_col)};
    node.last_row = std::max(node.last_row, run.row);
    node.last_start = std::max(node.last_start, run.col);
    differences |= run.member ^ first.member;
  }
  node.is_one_group = differences == 0;
  nodes_.push_back(node);
  return nodes_.size() - 1;
}

// Requires: it has several runs, which do not all begin in one cell.
uint32_t NearRuns::halves_of(uint32_t number) {
  const Node node = nodes_[number];
  if (node.halves != 0) return node.halves;
  const int32_t cols = node.last_start - node.top.col;
  const int32_t rows = node.last_row - node.top.row;
  const auto place = cols > rows ? &CellRun::col : &CellRun::row;
  const int32_t middle = node.top.*place + std::max(cols, rows) / 2;
  uint32_t cut = node.begin;
  for (uint32_t i = node.begin; i < node.end; ++i) {  // std::partition would branch on each run.
    const GroupRun run = std::exchange(runs_[i], runs_[cut]);
    runs_[cut] = run;
    cut += run.*place <= middle ? 1 : 0;
  }
  const uint32_t halves = add_node(node.begin, cut);
  add_node(cut, node.end);
  return nodes_[number].halves = halves;
}

void NearRuns::note_if_one_group(uint32_t node) {
  const Node* const halves = &nodes_[nodes_[node].halves];
  nodes_[node].is_one_group |=
      halves[0].is_one_group && halves[1].is_one_group &&
      sets_.find(runs_[halves[0].begin].member) == sets_.find(runs_[halves[1].begin].member);
}

bool NearRuns::are_near(const CellRun& a, const CellRun& b) const {
  return ruler_.squared(a.row, b.row, cols_between(a, b, ruler_), squared_) <= squared_;
}

// A parallel is shortest in the first or the last of the rows.
bool NearRuns::are_far(const Node& a, const Node& b) const {
  const double cols = cols_between(a.top, b.top, ruler_);
  const auto along = [&](int64_t row) { return ruler_.least_squared(row, row, row, cols); };
  const int64_t nearest_row = std::clamp(b.top.row, a.top.row, a.last_row);
  return ruler_.least_squared(nearest_row, b.top.row, b.last_row, 0) +
             std::min(along(std::min(a.top.row, b.top.row)),
                      along(std::max(a.last_row, b.last_row))) >
         far_;
}

void NearRuns::search(uint32_t node) {
  if (nodes_[node].is_one_group) return;
  const uint32_t half = halves_of(node);
  search(half);
  search(half + 1);
  search(half, half + 1);
  note_if_one_group(node);
}

void NearRuns::search(uint32_t a, uint32_t b) {
  const Node& first = nodes_[a];
  const Node& second = nodes_[b];
  if (first.is_one_group && second.is_one_group) {
    const GroupRun& one = runs_[first.begin];
    const GroupRun& other = runs_[second.begin];
    if (sets_.find(one.member) == sets_.find(other.member)) return;
    if (are_near(one, other)) return sets_.unite(one.member, other.member);
    if (first.end - first.begin + second.end - second.begin == 2) return;
  }
  if (are_far(first, second)) return;
  // The larger is halved, but one of several groups goes first.
  const auto rank = [](const Node& node) {
    return std::pair(!node.is_one_group,
                     std::max(node.last_start - node.top.col, node.last_row - node.top.row));
  };
  if (rank(first) < rank(second)) std::swap(a, b);
  const uint32_t half = halves_of(a);
  search(half, b);
  search(half + 1, b);
  note_if_one_group(a);
}

}  // namespace patchcensus
