// CIRCLE: how much of the circle round a patch is not the patch.
//
// That circle depends only on the convex hull of the cells' corners, and the hull of a patch is the
// hull of its pieces' hulls. A hull within a box of side n has about n^(2/3) corners at most.
#include <numeric>

#include "metrics/measure_of.h"

namespace patchcensus {
namespace {

struct Corner {
  int64_t row = 0;
  int64_t col = 0;

  auto fields() { return std::tie(row, col); }
  auto operator<=>(const Corner&) const = default;
};

// Positive if the way from a through b to c bends one way, and negative if the other.
Int128 bend(Corner a, Corner b, Corner c) {
  return Int128{b.row - a.row} * (c.col - a.col) - Int128{b.col - a.col} * (c.row - a.row);
}

// Andrew's monotone chain. The hull starts at its least corner, and has none on a straight side.
// Requires: the corners are in order. `step` is 2 if they alternate between the west and the east,
// since each half of the hull then needs only its own.
std::vector<Corner> hull_of(std::vector<Corner>& corners, size_t step) {
  thread_local std::vector<Corner> hull;
  hull.clear();
  for (int half = 0; half < 2; ++half) {
    const size_t start = hull.size();
    for (size_t i = 0; i < corners.size() + step - 1; i += step) {
      const Corner next = corners[std::min(i, corners.size() - 1)];
      while (hull.size() >= start + 2 && bend(hull.end()[-2], hull.back(), next) <= 0) {
        hull.pop_back();
      }
      hull.push_back(next);
    }
    hull.pop_back();
    std::ranges::reverse(corners);
  }
  return hull;
}

struct Spot {
  double x = 0;
  double y = 0;
};

double squared_distance(Spot a, Spot b) {
  return (a.x - b.x) * (a.x - b.x) + (a.y - b.y) * (a.y - b.y);
}

struct Disc {
  Spot centre;
  double squared_radius = 0;

  [[nodiscard]] bool holds(Spot spot) const {
    return squared_distance(spot, centre) <= squared_radius * (1 + 1e-12);
  }
};

Disc disc_through(Spot a, Spot b) {
  return {{(a.x + b.x) / 2, (a.y + b.y) / 2}, squared_distance(a, b) / 4};
}

Disc disc_through(Spot a, Spot b, Spot c) {
  const Spot u{b.x - a.x, b.y - a.y};
  const Spot v{c.x - a.x, c.y - a.y};
  const double uu = squared_distance(a, b);
  const double vv = squared_distance(a, c);
  const double cross = 2 * (u.x * v.y - u.y * v.x);
  const Spot centre{a.x + (v.y * uu - u.y * vv) / cross, a.y + (u.x * vv - v.x * uu) / cross};
  return {centre, squared_distance(a, centre)};
}

// Welzl's algorithm. It takes linear time if the spots come in no particular order, so they are
// taken in long strides round the hull.
Disc smallest_disc(const std::vector<Spot>& hull) {
  size_t stride = hull.size() * 5 / 8;
  while (std::gcd(stride, hull.size()) != 1) ++stride;
  thread_local std::vector<Spot> spots;
  spots.clear();
  for (size_t i = 0; i < hull.size(); ++i) spots.push_back(hull[i * stride % hull.size()]);
  Disc disc{spots[0]};
  for (size_t i = 1; i < hull.size(); ++i) {
    if (disc.holds(spots[i])) continue;
    disc = {spots[i]};
    for (size_t j = 0; j < i; ++j) {
      if (disc.holds(spots[j])) continue;
      disc = disc_through(spots[i], spots[j]);
      for (size_t k = 0; k < j; ++k) {
        if (!disc.holds(spots[k])) disc = disc_through(spots[i], spots[j], spots[k]);
      }
    }
  }
  return disc;
}

// FRAGSTATS's manual describes the smallest circle, but its tables follow this one, and this pi.
double area_of_circle_on_longest_span(const std::vector<Spot>& hull) {
  double longest = 0;
  for (size_t i = 0; i < hull.size(); ++i) {
    for (size_t j = 0; j < i; ++j) longest = std::max(longest, squared_distance(hull[i], hull[j]));
  }
  return 3.1415 * longest / 4;
}

struct Circle {
  const MeasureContext& job;

  struct State {
    std::vector<Corner> hull;

    auto fields() { return std::tie(hull); }
  };

  // Only the two outermost corners on each line between rows can be on the hull.
  static State of(const PatchPiece& piece) {
    thread_local std::vector<Corner> corners;
    const Rect& box = piece.box;
    corners.resize(2 * (box.rows + 1));
    for (int64_t line = 0; line <= box.rows; ++line) {
      corners[2 * line] = {box.row + line, box.end_col()};
      corners[2 * line + 1] = {box.row + line, box.col};
    }
    for (const CellRun& run : piece.runs) {
      for (const int64_t line : {run.row - box.row, run.row + 1 - box.row}) {
        corners[2 * line].col = std::min<int64_t>(corners[2 * line].col, run.col);
        corners[2 * line + 1].col = std::max<int64_t>(corners[2 * line + 1].col, run.end_col);
      }
    }
    return {hull_of(corners, 2)};
  }

  // Gift wrapping, round every corner of every cell.
  static State plainly(const PlainPatch& patch) {
    std::vector<Corner> all;
    for (const auto [col, row] : patch.cells) {
      all.insert(all.end(), {{row, col}, {row, col + 1}, {row + 1, col}, {row + 1, col + 1}});
    }
    for (std::vector<Corner> hull{std::ranges::min(all)};;) {
      const Corner last = hull.back();
      const auto steps = [&](Corner to) {
        return std::abs(to.row - last.row) + std::abs(to.col - last.col);
      };
      Corner next = last;
      for (const Corner other : all) {
        const Int128 side = bend(last, next, other);
        if (side < 0 || (side == 0 && steps(other) > steps(next))) next = other;
      }
      if (next == hull.front()) return {hull};
      hull.push_back(next);
    }
  }

  static void combine(State& state, const State& more) {
    state.hull.insert(state.hull.end(), more.hull.begin(), more.hull.end());
    std::ranges::sort(state.hull);
    state.hull = hull_of(state.hull, 1);
  }

  [[nodiscard]] bool is_sound(const State& state) const {
    return state.hull.size() >= 4 && std::ranges::all_of(state.hull, [&](Corner corner) {
             return job.could_be_a_corner(corner.col, corner.row);
           });
  }

  static void shift(State& state, int64_t cols) {
    for (Corner& corner : state.hull) corner.col += cols;
  }

  // In metres. A longitude/latitude map is drawn in the sinusoidal projection about the middle of
  // the box, which keeps areas true.
  [[nodiscard]] Spot on_the_ground(Corner corner, const Rect& box) const {
    const CellSize& cell = job.sizes.cell();
    const double cols = static_cast<double>(2 * (corner.col - box.col) - box.cols) / 2;
    const int64_t rows = corner.row - box.row;
    const Ground* const ground = job.frame.ground;
    if (ground == nullptr) return {cols * cell.width_m, static_cast<double>(rows) * cell.height_m};
    return {cols * static_cast<double>(ground->width(corner.row)) * cell.ground.length_m,
            static_cast<double>(ground->height(box.row, rows)) * cell.ground.length_m};
  }

  void finish(const State& state, const FinishedPatch& patch, std::span<double> values) const {
    if (job.circles_the_globe(patch.facts)) return;
    thread_local std::vector<Spot> hull;
    hull.clear();
    for (const Corner corner : state.hull) hull.push_back(on_the_ground(corner, patch.facts.box));
    const double area_m2 = 10'000 * area_ha(job.sizes.cell(), patch.sums);
    if (!job.sizes.follows_fragstats()) {
      values[0] = 1 - area_m2 / (std::numbers::pi * smallest_disc(hull).squared_radius);
    } else {
      const bool is_one_cell = patch.sums.area_cells == 1;
      values[0] = is_one_cell ? 0 : 1 - area_m2 / area_of_circle_on_longest_span(hull);
    }
  }
};

}  // namespace

std::vector<MeasureKind> circle_measures() {
  return {{.name = "circle",
           .title = "circumscribing circle",
           .definition = "1 less a patch's share of the circle round it",
           .why_null = "they go all the way round the Earth",
           .needs = {.cells = true},
           .make = make_measure<Circle>}};
}

}  // namespace patchcensus
