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

// One half of Andrew's monotone chain. It appends all corners of that half but the last, and none
// that lies on a straight side. A hull starts at its least corner.
void add_half(std::span<const Corner> corners, std::vector<Corner>& hull) {
  const size_t start = hull.size();
  for (const Corner next : corners) {
    while (hull.size() >= start + 2 && bend(hull.end()[-2], hull.back(), next) <= 0) {
      hull.pop_back();
    }
    hull.push_back(next);
  }
  hull.pop_back();
}

// Drops the corners that do not bulge between their two neighbours. That spares the chain most of
// its branches, which it would mispredict.
std::span<Corner> bulging(std::span<Corner> corners) {
  size_t kept = 1;
  Corner before = corners[0];
  for (size_t i = 1; i + 1 < corners.size(); ++i) {
    const Corner corner = corners[i];
    corners[kept] = corner;
    kept += (corner.row - before.row) * (corners[i + 1].col - before.col) >
                    (corner.col - before.col) * (corners[i + 1].row - before.row)
                ? 1
                : 0;
    before = corner;
  }
  corners[kept] = corners.back();
  const bool is_worth_another_round = kept > 8 && 4 * kept < 3 * corners.size();
  return is_worth_another_round ? bulging(corners.first(kept + 1)) : corners.first(kept + 1);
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
  for (size_t at = 0; spots.size() < hull.size();
       at = std::min(at + stride, at + stride - hull.size())) {
    spots.push_back(hull[at]);
  }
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
    const size_t lines = box.rows + 1;
    corners.resize(std::max(corners.size(), 2 * lines));
    const auto down_the_west = std::span(corners).first(lines);
    const auto up_the_east = std::span(corners).subspan(lines, lines);
    for (auto run = piece.runs.rbegin(); run != piece.runs.rend(); ++run) {
      down_the_west[run->row - box.row] = {run->row, run->col};
    }
    for (const CellRun& run : piece.runs) {
      up_the_east[box.end_row() - 1 - run.row] = {run.row + 1, run.end_col};
    }
    down_the_west.back() = {box.end_row(), box.end_col()};
    up_the_east.back() = {box.row, box.col};
    for (size_t i = lines - 1; i > 0; --i) {
      down_the_west[i].col = std::min(down_the_west[i].col, down_the_west[i - 1].col);
      up_the_east[i].col = std::max(up_the_east[i].col, up_the_east[i - 1].col);
    }
    const std::array halves{bulging(down_the_west), bulging(up_the_east)};
    State state;
    state.hull.reserve(halves[0].size() + halves[1].size() + 1);
    for (const std::span<Corner> half : halves) {
      add_half(half, state.hull);
      state.hull.push_back(half.back());
    }
    return state;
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
    std::vector<Corner> corners = more.hull;
    corners.insert(corners.end(), state.hull.begin(), state.hull.end());
    std::ranges::sort(corners);
    state.hull.clear();
    add_half(corners, state.hull);
    std::ranges::reverse(corners);
    add_half(corners, state.hull);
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
           .follows_shape = true,
           .needs = {.cells = true},
           .make = make_measure<Circle>}};
}

}  // namespace patchcensus
