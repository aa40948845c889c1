#include "measuring/neighbour_search.h"

#include "measuring/nearest_in_tile.h"
#include "measuring/outermost.h"

namespace patchcensus {
namespace {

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

// Only on a flat map does the way round need a search of its own, at the end.
bool has_seam_round_the_earth(const MeasureContext& job) {
  return job.needs_only_outermost_cells() && job.has_short_way_round();
}

}  // namespace

Halo NeighbourSearch::search_tile(const TilePieces& pieces) const {
  const Rect& tile = pieces.tile();
  const CloseDistances close(tile, job_.ruler);
  thread_local ClassPlane plane;
  Halo halo;
  for (const TilePieces::Class& each : pieces.classes()) {
    plane.reset(tile);
    plane.flip(pieces.runs_of(each));
    find_nearest_in_tile(pieces, each, plane, close, job_, names_nearest_, nearest_);
    if (tile == job_.frame.bounds) continue;  // Its own search goes round the Earth too.
    auto& sides = halo.outermost[each.code] = outermost_in_tile(pieces.runs_of(each), plane, tile);
    for (const Side side : all_sides) {
      trim(sides[side], side, tile);
      sides[side].shrink_to_fit();
      for (LabelledRun& run : sides[side]) {
        run.entry = pieces.piece_at(place_of(run.col, run.row));
        run.patch = pieces.patch_of(run.entry);
      }
    }
  }
  if (!job_.needs_only_outermost_cells() && tile != job_.frame.bounds) {
    halo.hidden = hiding_.hidden_in_tile(pieces);
  }
  return halo;
}

Halo NeighbourSearch::search_seam(Halo first, const Halo& second, const Rect& first_rect,
                                  const Rect& rect) const {
  const bool beside = first_rect.cols < rect.cols;
  const Side seam = beside ? east : south;
  first.links.insert(first.links.end(), second.links.begin(), second.links.end());
  improve_across(first, second, seam);
  if (!job_.needs_only_outermost_cells()) {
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
      if (beside) {
        hiding_.add_covered(sides[east], others[west], others[east], east, rect, hidden);
        hiding_.add_covered(others[west], sides[east], sides[west], west, rect, hidden);
      }
    }
    for (const Side side : {north, west}) sides[side] = overlay(sides[side], others[side], side);
    for (const Side side : {south, east}) sides[side] = overlay(others[side], sides[side], side);
  }
  // The other two sides were only put end to end, which hides next to nothing.
  for (auto& [code, sides] : first.outermost) {
    for (const Side side : {seam, beside ? west : north}) trim(sides[side], side, rect);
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

// A long way on the globe may leave a rectangle by any side, and enter the other by any.
void NeighbourSearch::improve_from_all_sides(const Halo& from, const Halo& to,
                                             const Rect& from_rect, const Rect& to_rect) const {
  const auto least_to = [&](const CellRun& run, const Rect& rect) {
    return least_squared(run, rect, job_.ruler);
  };
  // The facing sides have settled any patch whose neighbour is nearer than this.
  const Rect both = box_around(from_rect, to_rect);
  const auto along = [&](int64_t row) {
    return job_.ruler.least_squared(row, row, row, static_cast<double>(hiding_.flat_cols()) / 2);
  };
  const bool goes_round =
      static_cast<double>(both.cols + hiding_.flat_cols()) > job_.ruler.turn_cols();
  const double flat = goes_round || hiding_.flat_cols() < 2
                          ? 0
                          : std::min(along(both.row), along(both.end_row() - 1));
  for (const auto& [code, sides] : from.outermost) {
    if (!to.outermost.contains(code)) continue;
    const LabelledRuns asking = runs_of_class(from, code, [&](const LabelledRun& run) {
      return run.entry != no_patch && nearest_[run.entry].squared >= flat &&
             least_to(run, to_rect) <= nearest_[run.entry].squared;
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
  if (rect == job_.frame.bounds && !has_seam_round_the_earth(job_)) {
    halo.outermost.clear();
    halo.hidden.clear();
  }
}

void NeighbourSearch::trim(LabelledRuns& outermost, Side side, const Rect& rect) const {
  Frame frame = job_.frame;
  frame.wraps = has_seam_round_the_earth(job_) || !job_.needs_only_outermost_cells();
  if (!is_seam(side, rect, frame)) outermost = LabelledRuns();
  hiding_.drop_hidden(outermost, side, rect);
}

}  // namespace patchcensus
