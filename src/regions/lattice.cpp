#include "regions/lattice.h"

#include <utility>

namespace patchcensus {
namespace {

// At a jump, a kink or a pole this ratio is 1 or more. On a circle, it allows steps of 29 degrees.
constexpr double max_fourth_over_second = 0.25;

// Margins of a footprint, in steps between samples.
constexpr double smooth_margin = 0.5;
constexpr double rough_margin = 4;

}  // namespace

Lattice::Lattice(const Box& box, Transform move, const Plane& plane, double tolerance)
    : box_(box),
      step_{box.width() / (side - 1), box.height() / (side - 1)},
      move_(std::move(move)),
      plane_(plane),
      tolerance_(tolerance) {
  for (int i = 0; i < side * side; ++i) moved_.push_back(sample(i % side, i / side));
  move_(moved_);
  unwrap();
  if (!is_complete()) return;
  span_of_x_ = box_around(moved_).width();
  bend_ = largest_difference(2);
  is_smooth_ = largest_difference(4) <= std::max(tolerance, max_fourth_over_second * bend_);
}

Vertex Lattice::sample(int col, int row) const {
  return {std::lerp(box_.min.x, box_.max.x, col / (side - 1.0)),
          std::lerp(box_.min.y, box_.max.y, row / (side - 1.0))};
}

// Every other row is walked backwards, so that each sample follows a neighbour.
void Lattice::unwrap() {
  const Vertex* last = nullptr;
  for (int i = 0; i < side * side; ++i) {
    const int row = i / side;
    Vertex& v = moved_[row * side + (row % 2 == 0 ? i % side : side - 1 - i % side)];
    if (!has_place(v)) continue;
    if (last != nullptr) v.x = plane_.unwrap(v.x, last->x);
    last = &v;
  }
}

// Of x and of y, along one direction. Negative if no run of samples has a place.
Vertex Lattice::largest_difference(int order, int across, int down) const {
  Vertex largest{-1, -1};
  for (int row = std::max(0, -order * down); row < side - std::max(0, order * down); ++row) {
    for (int col = 0; col < side - order * across; ++col) {
      Vertex sum;
      double weight = 1;  // The binomial coefficients, with alternating signs.
      for (int i = 0; i <= order; ++i) {
        const Vertex v = moved_[(row + i * down) * side + col + i * across];
        sum = {sum.x + weight * v.x, sum.y + weight * v.y};
        weight *= (i - order) / (i + 1.0);
      }
      if (!has_place(sum)) continue;
      largest = {std::max(largest.x, std::abs(sum.x)), std::max(largest.y, std::abs(sum.y))};
    }
  }
  return largest;
}

double Lattice::largest_difference(int order) const {
  double largest = 0;
  for (const auto [across, down] : {std::array{1, 0}, {0, 1}, {1, 1}, {1, -1}}) {
    const Vertex difference = largest_difference(order, across, down);
    largest = std::max(largest, std::hypot(difference.x, difference.y));
  }
  return largest;
}

// Between a sample that has a place and a neighbour that has none, the world ends, and much ground
// may be squeezed in just before it. This finds points close to that edge by bisection.
std::vector<Vertex> Lattice::moved_near_the_edge() const {
  constexpr int bisections = 7;
  std::vector<Vertex> inside;
  std::vector<Vertex> outside;
  std::vector<Vertex> found;
  const auto add_pair = [&](int a, int b) {
    if (has_place(moved_[a]) == has_place(moved_[b])) return;
    if (has_place(moved_[b])) std::swap(a, b);
    inside.push_back(sample(a % side, a / side));
    outside.push_back(sample(b % side, b / side));
    found.push_back(moved_[a]);
  };
  for (int i = 0; i < side * side; ++i) {
    if (i % side > 0) add_pair(i, i - 1);
    if (i >= side) add_pair(i, i - side);
  }
  for (int round = 0; round < bisections && !found.empty(); ++round) {
    std::vector<Vertex> middles;
    middles.reserve(found.size());
    for (size_t i = 0; i < found.size(); ++i)
      middles.push_back(Box{inside[i], outside[i]}.centre());
    std::vector<Vertex> moved = middles;
    move_(moved);
    for (size_t i = 0; i < found.size(); ++i) {
      (has_place(moved[i]) ? inside : outside)[i] = middles[i];
      if (has_place(moved[i])) found[i] = {plane_.unwrap(moved[i].x, found[i].x), moved[i].y};
    }
  }
  return found;
}

Box Lattice::footprint() const {
  const Vertex across = largest_difference(1, 1, 0);
  const Vertex down = largest_difference(1, 0, 1);
  const Vertex step{std::max(across.x, down.x), std::max(across.y, down.y)};
  if (across.x < 0 || down.x < 0) return Box::everything();
  Box box = box_around(moved_near_the_edge());
  for (const Vertex v : moved_) {
    if (has_place(v)) box.add({v, v});
  }
  const double steps = is_smooth_ ? smooth_margin : rough_margin;
  const Vertex margin{steps * step.x + tolerance_, steps * step.y + tolerance_};
  Box wider{{box.min.x - margin.x, std::max(box.min.y - margin.y, -plane_.pole_y)},
            {box.max.x + margin.x, std::min(box.max.y + margin.y, plane_.pole_y)}};
  // Longitude changes this fast only beside a pole, which a projection may put at infinity.
  if (plane_.period > 0 && step.x > plane_.period / 6) {
    wider.add({{-unbounded, box.min.y < 0 ? -plane_.pole_y : box.min.y},
               {unbounded, box.max.y > 0 ? plane_.pole_y : box.max.y}});
  }
  return wider;
}

bool Lattice::is_undone_by(const Transform& back, const Plane& origin, double tolerance_m) const {
  constexpr double inset = 1e-6;
  const Vertex centre = box_.centre();
  std::vector<Vertex> sent;
  for (int i = 0; i < side * side; ++i) {
    const Vertex v = sample(i % side, i / side);
    sent.push_back({std::lerp(v.x, centre.x, inset), std::lerp(v.y, centre.y, inset)});
  }
  std::vector<Vertex> returned = sent;
  move_(returned);
  back(returned);
  return std::ranges::equal(sent, returned, [&](Vertex a, Vertex b) {
    return origin.metres_between(a, b) <= tolerance_m;
  });
}

// A curve whose second difference over one step is d strays d / 8 from its chord, and over a part
// of a step by the square of that part. The bend is doubled for what the samples missed.
double Lattice::most_stray_of_edge(Vertex from, Vertex to) const {
  const double steps =
      std::max(std::abs(to.x - from.x) / step_.x, std::abs(to.y - from.y) / step_.y);
  return steps * steps * 2 * bend_ / 8;
}

// Lagrange's weights for samples at 0, 1, ... 8.
std::array<double, Lattice::side> Lattice::weights_at(double steps) {
  constexpr std::array<double, side> scales{1.0 / 40320, -1.0 / 5040, 1.0 / 1440,
                                            -1.0 / 720,  1.0 / 576,   -1.0 / 720,
                                            1.0 / 1440,  -1.0 / 5040, 1.0 / 40320};
  std::array<double, side> weights = scales;
  double before = 1;
  double after = 1;
  for (int i = 0; i < side; ++i) {
    weights[i] *= std::exchange(before, before * (steps - i));
    weights[side - 1 - i] *= std::exchange(after, after * (steps - (side - 1 - i)));
  }
  return weights;
}

Vertex Lattice::interpolate(Vertex point) const {
  const auto across = weights_at((point.x - box_.min.x) / step_.x);
  const auto down = weights_at((point.y - box_.min.y) / step_.y);
  Vertex sum;
  for (int row = 0; row < side; ++row) {
    Vertex in_row;
    for (int col = 0; col < side; ++col) {
      in_row.x += across[col] * moved_[row * side + col].x;
      in_row.y += across[col] * moved_[row * side + col].y;
    }
    sum = {sum.x + down[row] * in_row.x, sum.y + down[row] * in_row.y};
  }
  return sum;
}

Ring Lattice::move(const Ring& points) const {
  Ring moved = points;
  move_(moved);
  if (plane_.period == 0) return moved;
  const bool is_narrow = span_of_x_ < plane_.period / 4;
  for (size_t i = 0; i < points.size(); ++i) {
    moved[i].x = plane_.unwrap(moved[i].x, is_narrow ? moved_[0].x : interpolate(points[i]).x);
  }
  return moved;
}

}  // namespace patchcensus
