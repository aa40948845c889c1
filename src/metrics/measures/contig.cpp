// CONTIG: how many of the eight cells round each of a patch's cells are in the patch too. A face
// counts twice and a corner once. The perimeter tells the faces. Inside a run, a like cell above
// adds as much to the corners as to the faces, so only the ends of each run are looked at here.
//
//     F .     Under 8-way connectivity, cells of one class that share a corner are in one patch.
//     . F     Under 4-way, these two are only if they join somewhere else. So each notes that loose
//             corner in its patch, and the corner counts once one patch has noted it twice.
#include "metrics/measure_of.h"

namespace patchcensus {
namespace {

struct Contiguity {
  const MeasureContext& job;

  struct State {
    int64_t surplus = 0;       // Pairs that share a corner, less twice the pairs that share a face.
    std::vector<Place> loose;  // Ascending.

    auto fields() { return std::tie(surplus, loose); }
  };

  // Both sides of the antimeridian give a corner the same name.
  [[nodiscard]] int64_t line_at(int64_t col) const {
    return job.frame.wraps && col == job.frame.bounds.cols ? 0 : col;
  }

  static void pair_up(State& state) {
    std::ranges::sort(state.loose);
    size_t kept = 0;
    for (const Place corner : state.loose) {
      if (kept > 0 && state.loose[kept - 1] == corner) {
        --kept;
        ++state.surplus;
      } else {
        state.loose[kept++] = corner;
      }
    }
    state.loose.resize(kept);
  }

  // A corner is counted by the lower of its two cells. Within a piece, a run's surplus depends only
  // on whether runs in the row above start or end just where it does. That spares reading the
  // cells, which mostly miss the cache.
  [[nodiscard]] State of(const PatchPiece& piece) const {
    thread_local std::vector<int32_t> marks;  // For each line, 2 * row of a start, or that + 1.
    marks.assign(piece.box.cols + 1, INT32_MAX);
    const Rect inner = grown(piece.tile, -1);
    const bool is_whole = inner.contains(piece.box);
    const bool is_four_way = job.frame.rule == Connectivity::four;
    State state;
    int64_t surplus = 0;
    for (const CellRun& run : piece.runs) {
      const auto start = static_cast<int32_t>(2 * (run.row - piece.box.row));
      const int32_t west = std::exchange(marks[run.col - piece.box.col], start);
      const int32_t east = std::exchange(marks[run.end_col - piece.box.col], start + 1);
      if (!is_whole && (is_four_way || !inner.contains({run.col, run.row, run.length(), 1}))) {
        add_from_cells(run, piece, state);
        continue;
      }
      surplus += int{west == start - 1} - int{west == start - 2} + int{east == start - 2} -
                 int{east == start - 1} - 2 * (run.length() - 1);
    }
    state.surplus += surplus;
    if (!state.loose.empty()) pair_up(state);
    return state;
  }

  // For a run that may touch other pieces of its patch.
  void add_from_cells(const CellRun& run, const PatchPiece& piece, State& state) const {
    const auto like = [&, own = piece.byte()](int64_t row, int64_t col) -> int64_t {
      return piece.cells.rect().contains({col, row, 1, 1}) && *piece.cells.at(col, row) == own;
    };
    const auto check_corner = [&](int64_t row, int64_t col, int64_t down, int64_t across) {
      if (like(row + down, col + across) == 0) return;
      if (like(row + down, col) + like(row, col + across) > 0) return;
      state.loose.push_back(place_of(line_at(col + (across + 1) / 2), row + (down + 1) / 2));
      if (down < 0) --state.surplus;
    };
    // A piece goes down the rows faster than the processor fetches them. This saves a third.
    __builtin_prefetch(piece.cells.at(run.col, std::min(run.row + 3, piece.runs.back().row)));
    const int64_t above = run.row - 1;
    state.surplus += like(above, run.col - 1) - like(above, run.col) + like(above, run.end_col) -
                     like(above, run.end_col - 1);
    state.surplus -= 2 * (run.length() - 1 + like(run.row, run.col - 1));
    if (job.frame.rule == Connectivity::eight) return;
    for (const int64_t down : {-1, 1}) {
      check_corner(run.row, run.col, down, -1);
      check_corner(run.row, run.end_col - 1, down, 1);
    }
  }

  static State plainly(const PlainPatch& patch) {
    State state;
    for (const auto [col, row] : patch.cells) {
      for (const int64_t across : {-1, 1}) state.surplus += patch.holds(col + across, row - 1);
      for (const int64_t step : {-1, 1}) {
        state.surplus -= patch.holds(col + step, row) + patch.holds(col, row + step);
      }
    }
    return state;
  }

  static void combine(State& state, const State& more) {
    state.surplus += more.surplus;
    state.loose.insert(state.loose.end(), more.loose.begin(), more.loose.end());
    pair_up(state);
  }

  // A corner inside the rectangle that is still loose has another patch on its other side.
  void forget(State& state, const Rect& rect) const {
    std::erase_if(state.loose, [&](Place corner) {
      return row_of(corner) != rect.row && row_of(corner) != rect.end_row() &&
             col_of(corner) != rect.col && col_of(corner) != line_at(rect.end_col());
    });
  }

  static void finish(const State& state, const FinishedPatch& patch, std::span<double> values) {
    const uint64_t like_faces = 4 * patch.sums.area_cells - patch.sums.perimeter_faces;
    values[0] = static_cast<double>(2 * like_faces + state.surplus) /
                static_cast<double>(6 * patch.sums.area_cells);
  }
};

}  // namespace

std::vector<MeasureKind> contig_measures() {
  return {{.name = "contig",
           .title = "contiguity",
           .definition = "how far the neighbours of a patch's cells are in it too, with those "
                         "across a face counted twice",
           .follows_shape = true,
           .needs = {.cells = true, .margin = true},
           .four_way_needs = {.whole_patches = true},
           .make = make_measure<Contiguity>}};
}

}  // namespace patchcensus
