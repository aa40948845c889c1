// GYRATE: the mean distance from a patch's cells to its centre.
//
// No sum of powers gives a mean distance. So the first pass finds the centre, and the second visits
// every cell again. FRAGSTATS's centre is where the two lines that halve the area cross, although
// its manual speaks of the centroid, which is what landscapemetrics uses.
#include "metrics/measure_of.h"
#include "metrics/position_sums.h"
#include "metrics/sum_of_distances.h"

namespace patchcensus {
namespace {

// A patch's size in each column, or in each row, as the places at which that size changes.
struct Step {
  int64_t at = 0;
  Int128 change = 0;

  auto fields() { return std::tie(at, change); }
};
using Steps = std::vector<Step>;

// Leaves one step at each place, and none that changes nothing. Requires: they are in order.
void tidy(Steps& steps) {
  size_t kept = 0;
  for (const Step step : steps) {
    if (kept > 0 && steps[kept - 1].at == step.at) {
      steps[kept - 1].change += step.change;
    } else {
      steps[kept++] = step;
    }
    if (steps[kept - 1].change == 0) --kept;
  }
  steps.resize(kept);
}

// `changes` has an entry for each place from `first` on.
Steps steps_of(const std::vector<Int128>& changes, int64_t first) {
  Steps steps(changes.size());
  size_t kept = 0;
  for (int64_t at = first; const Int128 change : changes) {
    steps[kept].at = at++;
    steps[kept].change = change;
    kept += change != 0 ? 1 : 0;
  }
  steps.resize(kept);
  return steps;
}

// A large patch takes in many small pieces, so only the steps among which `more` falls are merged.
void add_steps(const Steps& more, Steps& steps) {
  if (more.empty()) return;
  const auto from = std::ranges::lower_bound(steps, more.front().at, {}, &Step::at);
  const auto to = std::ranges::upper_bound(from, steps.end(), more.back().at, {}, &Step::at);
  Steps both(to - from + more.size());
  std::ranges::merge(from, to, more.begin(), more.end(), both.begin(), {}, &Step::at, &Step::at);
  tidy(both);
  const auto common = both.begin() + std::min(to - from, std::ssize(both));
  steps.insert(steps.erase(std::copy(both.begin(), common, from), to), common, both.end());
}

double halving_line(const Steps& steps, Uint128 size) {
  double line = 0;
  Uint128 before = 0;
  Uint128 level = 0;
  for (size_t i = 0; i + 1 < steps.size() && 2 * before < size; ++i) {
    level += steps[i].change;
    line = static_cast<double>(steps[i].at) +
           static_cast<double>(size - 2 * before) / static_cast<double>(2 * level);
    before += level * (steps[i + 1].at - steps[i].at);
  }
  return line;
}

struct HalvingCentre {
  const MeasureContext& job;

  struct State {
    Steps cols;
    Steps rows;

    auto fields() { return std::tie(cols, rows); }
  };

  [[nodiscard]] State of(const PatchPiece& piece) const {
    const Rect& box = piece.box;
    thread_local std::vector<Int128> cols;
    thread_local std::vector<Int128> rows;
    cols.assign(box.cols + 1, 0);
    rows.assign(box.rows + 1, 0);
    for (const CellRun& run : piece.runs) {
      const uint64_t size = job.size_of_cell(run.row);
      const Uint128 run_size = Uint128{size} * static_cast<uint64_t>(run.length());
      cols[run.col - box.col] += size;
      cols[run.end_col - box.col] -= size;
      rows[run.row - box.row] += run_size;
      rows[run.row + 1 - box.row] -= run_size;
    }
    return {steps_of(cols, box.col), steps_of(rows, box.row)};
  }

  [[nodiscard]] State plainly(const PlainPatch& patch) const {
    const auto steps_by = [&](int64_t PlainPatch::Cell::* axis) {
      std::map<int64_t, Int128> changes;
      for (const PlainPatch::Cell& cell : patch.cells) {
        changes[cell.*axis] += job.size_of_cell(cell.row);
        changes[cell.*axis + 1] -= job.size_of_cell(cell.row);
      }
      Steps steps;
      for (const auto& [at, change] : changes) {
        if (change != 0) steps.push_back({at, change});
      }
      return steps;
    };
    return {steps_by(&PlainPatch::Cell::col), steps_by(&PlainPatch::Cell::row)};
  }

  static void combine(State& state, const State& more) {
    add_steps(more.cols, state.cols);
    add_steps(more.rows, state.rows);
  }

  [[nodiscard]] bool is_sound(const State& state) const {
    const auto is_column = [&](const Step& step) { return job.could_be_a_corner(step.at, 0); };
    const auto is_row = [&](const Step& step) { return job.could_be_a_corner(0, step.at); };
    return std::ranges::all_of(state.cols, is_column) && std::ranges::all_of(state.rows, is_row);
  }

  static void shift(State& state, int64_t cols) {
    for (Step& step : state.cols) step.at += cols;
  }

  void finish(const State& state, const FinishedPatch& patch, std::span<double> centre) const {
    if (job.circles_the_globe(patch.facts)) return;
    centre[0] = halving_line(state.cols, patch.facts.size);
    centre[1] = halving_line(state.rows, patch.facts.size);
  }
};

struct MeanCentre : PositionSums {
  void finish(const State& sums, const FinishedPatch& patch, std::span<double> centre) const {
    if (job.circles_the_globe(patch.facts)) return;
    centre[0] = sums.mean(sums.cols);
    centre[1] = sums.mean(sums.rows);
  }
};

std::unique_ptr<Measure> make_centre_finder(const MeasureContext& job) {
  return job.sizes.follows_fragstats() ? make_measure<HalvingCentre>(job)
                                       : make_measure<MeanCentre>(job);
}

struct Gyration {
  const MeasureContext& job;

  // As fine as lets the longest distance on the map fit 63 bits.
  double length_scale = std::ldexp(
      1, 62 - std::bit_width(static_cast<uint64_t>(
                  job.map.ground ? 4 * job.map.ground->grid().radius_m
                                 : static_cast<double>(job.map.shape.cols + job.map.shape.rows))));

  // Of each cell's size times its distance.
  struct State {
    WideSum sum;

    auto fields() { return std::tie(sum.low, sum.high); }
  };

  [[nodiscard]] double along(int64_t col, const PatchFacts& patch) const {
    if (col < patch.box.col) col += job.frame.bounds.cols;  // Beyond the antimeridian.
    return job.ruler.along(static_cast<double>(col) + 0.5 - patch.centre[0]);
  }
  [[nodiscard]] Ruler::Rows rows_to_centre(int64_t row, const PatchFacts& patch) const {
    return job.ruler.between(static_cast<double>(row) + 0.5, patch.centre[1]);
  }
  [[nodiscard]] int64_t distance(const Ruler::Rows& rows, double cols) const {
    const double length = job.ruler.length(rows.across + rows.scale * cols);
    return static_cast<int64_t>(length * length_scale + 0.5);  // NOLINT(*-incorrect-roundings)
  }

  [[nodiscard]] State of(const PatchPiece& piece) const {
    if (job.circles_the_globe(piece.patch)) return {};
    const Rect& box = piece.box;
    thread_local std::vector<double> alongs;
    thread_local std::vector<Ruler::Rows> rows;
    alongs.resize(std::max(alongs.size(), box.cols + slack_columns));
    rows.resize(std::max(std::ssize(rows), box.rows));
    for (int64_t i = 0; i < box.cols; ++i) alongs[i] = along(box.col + i, piece.patch);
    job.ruler.between_rows(box.row, piece.patch.centre[1], std::span(rows).first(box.rows));
    return {sum_of_distances(piece, rows, alongs, length_scale, job)};
  }

  [[nodiscard]] State plainly(const PlainPatch& patch) const {
    State state;
    if (job.circles_the_globe(patch.facts)) return state;
    for (const auto [col, row] : patch.cells) {
      state.sum.add_product(distance(rows_to_centre(row, patch.facts), along(col, patch.facts)),
                            job.size_of_cell(row));
    }
    return state;
  }

  static void combine(State& state, const State& more) { state.sum += more.sum; }

  void finish(const State& state, const FinishedPatch& patch, std::span<double> values) const {
    if (job.circles_the_globe(patch.facts)) return;
    if (patch.sums.area_cells == 1 && job.sizes.follows_fragstats()) {
      values[0] = std::sqrt(10'000 * area_ha(job.sizes.cell(), patch.sums)) / 2;
      return;
    }
    values[0] = to_double(state.sum) / static_cast<double>(patch.facts.size) / length_scale *
                job.ruler.unit_m();
  }
};

}  // namespace

std::vector<MeasureKind> gyrate_measures() {
  return {{.name = "gyrate",
           .unit = "m",
           .title = "radius of gyration",
           .definition = "the mean distance from a patch's cells to its centre",
           .why_null = "they go all the way round the Earth",
           .needs_metres = true,
           .follows_shape = true,
           .needs = {.cells = true, .whole_patches = true},
           .make = make_measure<Gyration>,
           .make_centre_finder = make_centre_finder}};
}

}  // namespace patchcensus
