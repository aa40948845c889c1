#include "measuring/hiding.h"

#include "grid/trigonometry.h"

namespace patchcensus {

// A run as a side sees it, in cells.
struct Hiding::Seen {
  double first = 0;  // How far along the side its first and last cells lie.
  double last = 0;
  double depth = 0;    // From the cells beyond the side.
  double stretch = 1;  // The square of a step along the side, in steps across it.
  double bar = 0;      // Nearly the square of the depth, or zero if nothing may hide it.

  // Take any cell p of the run, and the cell q that faces it beyond the side. This says whether
  // `other` is nearer to both than they are to each other. If so, that also holds for every cell
  // beyond the side that lies in the same direction along it as `other` does.
  [[nodiscard]] bool is_hidden_by(const Seen& other) const {
    const double along = std::max(other.first - first, last - other.last);
    const double across = std::max(other.depth, depth - other.depth);
    return stretch * along * along + across * across < bar;
  }
};

// Over flat_cols_, a geodesic strays from its parallel by less than half a row.
Hiding::Hiding(const MeasureContext& job) : job_(job) {
  if (job.needs_only_outermost_cells()) return;
  overlaps_ = static_cast<double>(job.frame.bounds.cols) > job.ruler.turn_cols();
  double cols = std::min(job.ruler.turn_cols() / 4, 16'384.0);
  if (const Ground* const ground = job.map.ground.get()) {
    const LonLatGrid& grid = ground->grid();
    const double col_step = grid.col_step_deg * radians_per_degree;
    const double row_step =
        radians_per_degree *
        latitude_on_cylinder(ground->spacing(), std::abs(grid.row_step_deg), grid.flattening);
    cols = std::min(cols, std::sqrt(std::min(col_step, row_step)) / col_step);
    margin_ -= 8 * cols * col_step;  // Within that distance, cells change by an eighth of this.
  }
  flat_cols_ = static_cast<int64_t>(cols) - 1;
  if (overlaps_) margin_ = 0;
}

[[gnu::always_inline]] inline Hiding::Seen Hiding::seen_from(Side side, const Rect& rect,
                                                             const CellRun& run) const {
  const double height = job_.ruler.squared_height_in_cols(run.row);
  const auto bar_of = [&](double depth, double stretch) {
    const auto most = static_cast<double>(flat_cols_);
    return depth * depth * stretch < most * std::abs(most) ? depth * depth * margin_ : 0;
  };
  if (is_upright(side)) {
    const auto depth =
        static_cast<double>(side == west ? run.col - rect.col + 1 : rect.end_col() - run.col);
    return {1.0 * run.row, 1.0 * run.row, depth, height, bar_of(depth, 1)};
  }
  const auto depth =
      static_cast<double>(side == north ? run.row - rect.row + 1 : rect.end_row() - run.row);
  return {1.0 * run.col, run.end_col - 1.0, depth, 1 / height, bar_of(depth, height)};
}

void Hiding::drop_hidden(LabelledRuns& runs, Side side, const Rect& rect) const {
  constexpr size_t most_tried = 8;
  if (runs.size() <= 2 || margin_ <= 0) return;
  std::vector<Seen> seen;
  seen.reserve(runs.size());
  for (const CellRun& run : runs) seen.push_back(seen_from(side, rect, run));
  std::vector<uint8_t> is_shown(runs.size());  // From either side so far.
  std::vector<const Seen*> shallower;          // Each is deeper than the one before.
  for (const bool forwards : {true, false}) {
    shallower.clear();
    // The run that hid the one before nearly always hides this one too.
    const Seen* hider = nullptr;
    for (size_t step = 0; step < runs.size(); ++step) {
      const size_t i = forwards ? step : runs.size() - 1 - step;
      const auto hides = [&](const Seen* other) { return seen[i].is_hidden_by(*other); };
      if (hider != nullptr && hides(hider)) continue;
      while (!shallower.empty() && shallower.back()->depth >= seen[i].depth) shallower.pop_back();
      const auto tried = std::span(shallower).last(std::min(shallower.size(), most_tried));
      const auto other = std::find_if(tried.rbegin(), tried.rend(), hides);
      if (other == tried.rend()) is_shown[i] = 1;
      hider = other == tried.rend() ? &seen[i] : *other;
      shallower.push_back(&seen[i]);
    }
  }
  size_t kept = 0;
  for (size_t i = 0; i < runs.size(); kept += is_shown[i++]) runs[kept] = runs[i];
  runs.resize(kept);
}

// Whether other cells of the landscape lie on any of these columns, or within one column of them.
bool Hiding::is_held_twice(int64_t col, int64_t end_col) const {
  const int64_t turn = job_.ruler.rounded_turn_cols() - 1;
  return overlaps_ &&
         (col + turn < job_.frame.bounds.end_col() || end_col - turn > job_.frame.bounds.col);
}

bool Hiding::may_see_past(const CellRun& run, int64_t gap_cols) const {
  return gap_cols >= flat_cols_ || is_held_twice(run.col - gap_cols, run.end_col + gap_cols);
}

HiddenRun Hiding::with_sight(const LabelledRun& run, int64_t gap_cols) const {
  const Shape sight = is_held_twice(run.col - gap_cols, run.end_col + gap_cols)
                          ? Shape{max_side_cells, max_side_cells}
                          : job_.ruler.sight(run.row, gap_cols);
  return {run, static_cast<int32_t>(sight.cols), static_cast<int32_t>(sight.rows)};
}

std::map<Code, HiddenRuns> Hiding::hidden_in_tile(const TilePieces& pieces) const {
  struct Last {
    HiddenRuns* hidden = nullptr;
    CellRun run{.row = -1};
    uint32_t piece = 0;
    int32_t gap_before = 0;
  };
  std::map<Code, HiddenRuns> hidden;
  std::vector<Last> of_class;
  for (const auto& each : pieces.classes()) of_class.push_back({&hidden[each.code]});
  const auto finish = [&](const Last& last, int32_t gap_after) {
    const int32_t gap = std::max(last.gap_before, gap_after);
    if (!may_see_past(last.run, gap) || last.run.row < 0) [[likely]]
      return;
    const HiddenRun run = with_sight({last.run, last.piece, pieces.patch_of(last.piece)}, gap);
    if (!job_.holds_all_of(pieces.tile(), run.in_sight())) last.hidden->push_back(run);
  };
  pieces.for_each_run([&](const CellRun& run, uint32_t piece) {
    Last& last = of_class[pieces.class_of(piece)];
    const int32_t gap = 1 + int32_t{last.run.row == run.row} * (run.col - last.run.end_col);
    finish(last, gap);
    last = {last.hidden, run, piece, gap};
  });
  for (const Last& last : of_class) finish(last, 1);
  return hidden;
}

// The next cell in the row may have been dropped from `facing`. The two on either side of it then
// usually hide the cell from all that lies beyond the flat ground.
void Hiding::add_covered(const LabelledRuns& back, const LabelledRuns& facing,
                         const LabelledRuns& front, Side side, const Rect& rect,
                         HiddenRuns& hidden) const {
  auto cover = front.begin();
  auto next = facing.begin();
  for (const LabelledRun& run : back) {
    while (cover != front.end() && cover->row < run.row) ++cover;
    if (cover == front.end() || cover->row != run.row) continue;
    while (next != facing.end() && next->row < run.row) ++next;
    const bool is_in_its_row = next != facing.end() && next->row == run.row;
    const int64_t gap = std::abs((is_in_its_row ? next : cover)->col - run.col);
    if (!may_see_past(run, gap)) continue;
    if (!is_in_its_row && next != facing.begin() && next != facing.end()) {
      const Rect flat = intersect(rect, grown(rect_of(run), flat_cols_ - 2));
      const auto hides = [&, own = seen_from(side, flat, run)](const CellRun& other) {
        return own.is_hidden_by(seen_from(side, flat, other));
      };
      if (hides(next[-1]) && hides(*next)) continue;
    }
    hidden.push_back(with_sight(run, gap));
  }
}

}  // namespace patchcensus
