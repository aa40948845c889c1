#include "measuring/halo.h"

#include <numeric>

#include "measuring/run_sweep.h"

namespace patchcensus {
namespace {

void for_each_run(Halo& halo, auto visit) {
  for (auto& [code, band] : halo.bands) std::ranges::for_each(band, visit);
  for (auto& [code, sides] : halo.outermost) {
    for (LabelledRuns& side : sides) std::ranges::for_each(side, visit);
  }
  for (auto& [code, runs] : halo.hidden) std::ranges::for_each(runs, visit);
}

// A class's outermost and hidden runs, some of them more than once.
LabelledRuns runs_of_class(const Halo& halo, Code code, auto is_wanted) {
  LabelledRuns runs;
  for (const LabelledRuns& side : halo.outermost.at(code)) {
    std::ranges::copy_if(side, std::back_inserter(runs), is_wanted);
  }
  if (const auto hidden = halo.hidden.find(code); hidden != halo.hidden.end()) {
    std::ranges::copy_if(hidden->second, std::back_inserter(runs), is_wanted);
  }
  return runs;
}

// Both are in row-major order, and stay so.
void merge_into(LabelledRuns& runs, const LabelledRuns& more) {
  const auto middle = runs.insert(runs.end(), more.begin(), more.end());
  std::ranges::inplace_merge(runs, middle, {},
                             [](const CellRun& run) { return std::pair{run.row, run.col}; });
}

// In each column, the first of these runs that covers it.
LabelledRuns first_in_each_column(const auto& begin, const auto& end, const Rect& tile) {
  std::vector<const LabelledRun*> shown(tile.cols);
  // No column from x up to covered_until[x] is bare. So most runs are passed over at one look.
  std::vector<int64_t> covered_until(tile.cols + 1);
  std::iota(covered_until.begin(), covered_until.end(), 0);
  for (auto run = begin; run != end; ++run) {
    const int64_t start = run->col - tile.col;
    const int64_t stop = run->end_col - tile.col;
    if (covered_until[start] >= stop) continue;
    int64_t until = stop;
    while (covered_until[until] != until) until = covered_until[until];
    for (int64_t x = start; x < stop; ++x) {
      if (shown[x] == nullptr) shown[x] = &*run;
      covered_until[x] = until;
    }
  }
  LabelledRuns visible;
  for (int32_t x = 0; x < tile.cols; ++x) {
    if (shown[x] == nullptr) continue;
    const auto col = static_cast<int32_t>(tile.col + x);
    if (x == 0 || shown[x] != shown[x - 1]) visible.emplace_back(*shown[x]).col = col;
    visible.back().end_col = col + 1;
  }
  return visible;
}

std::array<LabelledRuns, 4> outermost_of(const LabelledRuns& runs, const Rect& tile) {
  std::array<LabelledRuns, 4> sides;
  sides[north] = first_in_each_column(runs.begin(), runs.end(), tile);
  sides[south] = first_in_each_column(runs.rbegin(), runs.rend(), tile);
  for (size_t i = 0; i < runs.size(); ++i) {
    const LabelledRun& run = runs[i];
    if (i == 0 || runs[i - 1].row != run.row) sides[west].emplace_back(run).end_col = run.col + 1;
    if (i + 1 == runs.size() || runs[i + 1].row != run.row) {
      sides[east].emplace_back(run).col = run.end_col - 1;
    }
  }
  return sides;
}

// All of `front`, and what it does not hide of `back`.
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

// Take any cell p of `run`, and the cell q that faces it beyond the seam. This says whether `other`
// is nearer to both than they are to each other. If so, that also holds for every cell beyond the
// seam that lies to the same side of p as `other` does.
bool hides(const CellRun& other, const CellRun& run, int64_t other_depth, int64_t depth, Side side,
           const Ruler& ruler) {
  const int64_t along = is_upright(side)      ? other.row - run.row
                        : other.col > run.col ? other.col - run.col
                                              : run.end_col - other.end_col;
  const auto squared = [&](int64_t along_seam, int64_t across) {
    return is_upright(side) ? ruler.squared(0, along_seam, static_cast<double>(across))
                            : ruler.squared(0, across, static_cast<double>(along_seam));
  };
  // It errs a little towards keeping a cell, so that no rounding can hide a tie.
  return squared(along, std::max(other_depth, depth - other_depth)) <
         squared(0, depth) * (1 - 1e-9);
}

// Drops the runs that are hidden from both sides. Those are most of the outermost cells.
void drop_hidden(LabelledRuns& runs, Side side, const Rect& rect, const Ruler& ruler) {
  constexpr size_t most_tried = 8;
  const auto depth_of = [&](size_t i) -> int64_t {
    const CellRun& run = runs[i];
    if (is_upright(side)) return side == west ? run.col - rect.col + 1 : rect.end_col() - run.col;
    return side == north ? run.row - rect.row + 1 : rect.end_row() - run.row;
  };
  std::vector<bool> is_hidden(runs.size(), true);  // From each side so far.
  std::vector<size_t> shallower;  // Than all the runs between each of them and the one in hand.
  for (const bool forwards : {true, false}) {
    shallower.clear();
    for (size_t step = 0; step < runs.size(); ++step) {
      const size_t i = forwards ? step : runs.size() - 1 - step;
      const int64_t depth = depth_of(i);
      while (!shallower.empty() && depth_of(shallower.back()) >= depth) shallower.pop_back();
      const auto tried = std::span(shallower).last(std::min(shallower.size(), most_tried));
      is_hidden[i] = is_hidden[i] && std::any_of(tried.rbegin(), tried.rend(), [&](size_t other) {
                       return hides(runs[other], runs[i], depth_of(other), depth, side, ruler);
                     });
      shallower.push_back(i);
    }
  }
  size_t kept = 0;
  for (size_t i = 0; i < runs.size(); ++i) {
    if (!is_hidden[i]) runs[kept++] = runs[i];
  }
  runs.resize(kept);
}

}  // namespace

void Halo::renumber(std::span<const uint32_t> number_of_entry) {
  for_each_run(*this, [&](LabelledRun& run) {
    if (run.entry != no_patch) run.entry = number_of_entry[run.entry];
  });
  for (PatchLink& link : links)
    link = {number_of_entry[link.low], number_of_entry[link.high], link.squared, link.ends};
}

bool is_out_of_reach(const Rect& box, double squared, const Rect& rect, const MeasureContext& job) {
  return job.holds_all_of(rect, job.ruler.reach(box, squared));
}

Halo NeighbourSearch::search_tile(const std::map<Code, LabelledRuns>& runs,
                                  const Rect& tile) const {
  const auto is_compared_with_others = [&](Code code) {
    return needs_.similar_classes &&
           std::ranges::any_of(job_.options.similarity, [&](const auto& weight) {
             return weight.first.first == code || weight.first.second == code;
           });
  };
  Halo halo;
  for (const auto& [code, of_class] : runs) {
    if (needs_.nearest) {
      improve_within(of_class, tile);
      halo.outermost[code] = outermost_of(of_class, tile);
      if (!job_.needs_only_outermost_cells())
        halo.hidden[code] = hidden_in_tile(of_class, tile, job_);
    }
    if (needs_.neighbours)
      merge_into(halo.bands[is_compared_with_others(code) ? no_data : code], of_class);
  }
  trim(halo, tile);
  return halo;
}

Halo NeighbourSearch::search_seam(Halo first, const Halo& second, const Rect& first_rect,
                                  const Rect& rect) const {
  const bool beside = first_rect.cols < rect.cols;
  const Side seam = beside ? east : south;
  first.links.insert(first.links.end(), second.links.begin(), second.links.end());
  if (job_.needs_only_outermost_cells()) {
    improve_across(first, second, seam);
  } else {
    const Rect second_rect =
        intersect(rect, {beside ? first_rect.end_col() : rect.col,
                         beside ? rect.row : first_rect.end_row(), rect.cols, rect.rows});
    improve_from_all_sides(first, second, first_rect, second_rect);
    improve_from_all_sides(second, first, second_rect, first_rect);
  }
  for (const auto& [code, band] : second.bands) merge_into(first.bands[code], band);
  for (const auto& [code, others] : second.outermost) {
    auto& sides = first.outermost[code];
    if (const auto more = second.hidden.find(code); more != second.hidden.end()) {
      HiddenRuns& hidden = first.hidden[code];
      hidden.insert(hidden.end(), more->second.begin(), more->second.end());
      add_hidden_at_seam(sides[seam], others[beside ? west : north], seam, job_.ruler, hidden);
    }
    for (const Side side : {north, west}) sides[side] = overlay(sides[side], others[side], side);
    for (const Side side : {south, east}) sides[side] = overlay(others[side], sides[side], side);
  }
  trim(first, rect);
  return first;
}

Halo NeighbourSearch::search_antimeridian(Halo whole) const {
  if (job_.has_short_way_round()) improve_across(whole, whole, east);
  return {std::move(whole.bands), std::move(whole.links)};
}

// `side` is the first's.
void NeighbourSearch::improve_across(const Halo& first, const Halo& second, Side side) const {
  for (const auto& [code, sides] : first.outermost) {
    if (!second.outermost.contains(code)) continue;
    const LabelledRuns& facing = second.outermost.at(code)[side == east ? west : north];
    improve(sides[side], facing);
    improve(facing, sides[side]);
  }
}

// The short way may leave a rectangle by any side, and enter the other by any.
void NeighbourSearch::improve_from_all_sides(const Halo& from, const Halo& to,
                                             const Rect& from_rect, const Rect& to_rect) const {
  const auto least_to = [&](const CellRun& run, const Rect& rect) {
    const CellRun top{static_cast<int32_t>(rect.row), static_cast<int32_t>(rect.col),
                      static_cast<int32_t>(rect.end_col())};
    return least_squared(run, top, rect.end_row() - 1, job_.ruler);
  };
  for (const auto& [code, sides] : from.outermost) {
    if (!to.outermost.contains(code)) continue;
    const LabelledRuns asking = runs_of_class(from, code, [&](const LabelledRun& run) {
      return run.entry != no_patch && least_to(run, to_rect) <= nearest_[run.entry].squared;
    });
    if (asking.empty()) continue;
    double farthest = 0;
    for (const LabelledRun& run : asking)
      farthest = std::max(farthest, nearest_[run.entry].squared);
    LabelledRuns near = runs_of_class(
        to, code, [&](const LabelledRun& run) { return least_to(run, from_rect) <= farthest; });
    put_in_tree_order(near);
    improve(asking, near);
  }
}

// Nearly all runs are of patches that have a neighbour within a few cells. A sweep settles those
// far sooner than the tree would.
void NeighbourSearch::improve_within(const LabelledRuns& runs, const Rect& tile) const {
  constexpr int64_t few_cells = 5;
  const Ruler& ruler = job_.ruler;
  // The sweep does not look across the antimeridian.
  const bool goes_round = static_cast<double>(2 * tile.cols) > ruler.turn_cols();
  // Near a pole, a few rows are as far as thousands of columns, and the sweep would try them all.
  constexpr double most_cols = 40;
  const auto along = [&](int64_t row) {
    return ruler.squared(row, row, std::min(most_cols, ruler.turn_cols() / 2));
  };
  const double close = goes_round
                           ? -1
                           : std::min({ruler.squared(runs[0].row, runs[0].row + few_cells, 0),
                                       along(runs.front().row), along(runs.back().row)});
  const auto compare = [&](const LabelledRun& a, const LabelledRun& b) {
    Nearest& of_a = nearest_[a.entry];
    Nearest& of_b = nearest_[b.entry];
    const double squared = ruler.squared(a.row, b.row, cols_between(a, b, ruler),
                                         std::max(of_a.squared, of_b.squared));
    if (squared <= of_a.squared) of_a = std::min(of_a, {squared, b.patch});
    if (squared <= of_b.squared) of_b = std::min(of_b, {squared, a.patch});
  };
  if (!goes_round) sweep_close_runs(runs, ruler, close, compare);
  const auto is_unsettled = [&](const LabelledRun& run) {
    return nearest_[run.entry].squared > close;
  };
  if (std::ranges::none_of(runs, is_unsettled)) return;
  // In this order, each search takes much the same way down the tree as the last.
  const LabelledRuns ordered = in_hilbert_order(runs);
  const RunTree tree(ordered, ruler);
  for (const LabelledRun& run : ordered) {
    if (is_unsettled(run)) tree.improve(run, nearest_[run.entry]);
  }
}

void NeighbourSearch::improve(const LabelledRuns& from, const LabelledRuns& to) const {
  if (from.empty()) return;
  const RunTree tree(to, job_.ruler);
  for (const LabelledRun& run : from) {
    if (run.entry != no_patch) tree.improve(run, nearest_[run.entry]);
  }
}

// Drops what no patch outside `rect` can see.
void NeighbourSearch::trim(Halo& halo, const Rect& rect) const {
  for (auto& [code, runs] : halo.hidden) {
    std::erase_if(runs,
                  [&](const HiddenRun& run) { return job_.holds_all_of(rect, run.in_sight()); });
    runs.shrink_to_fit();
  }
  // Only on a flat map does the way round need a search of its own, at the end.
  Frame frame = job_.frame;
  frame.wraps = job_.needs_only_outermost_cells() && job_.has_short_way_round();
  if (rect == frame.bounds && !frame.wraps) {
    halo.outermost.clear();
    halo.hidden.clear();
  }
  if (!job_.needs_only_outermost_cells()) return;
  for (auto& [code, sides] : halo.outermost) {
    for (const Side side : all_sides) {
      if (!is_seam(side, rect, frame)) sides[side] = LabelledRuns();
      if (sides[side].size() > 2) drop_hidden(sides[side], side, rect, job_.ruler);
    }
  }
}

}  // namespace patchcensus
