#include "regions/lattice.h"

#include <array>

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
  // Longitude changes this fast only beside a pole, which a projection may put at infinity.
  const bool is_near_a_pole = plane_.period > 0 && step.x > plane_.period / 6;
  if (across.x < 0 || down.x < 0 || is_near_a_pole) return Box::everything();
  Box box = box_around(moved_near_the_edge());
  for (const Vertex v : moved_) {
    if (has_place(v)) box.add({v, v});
  }
  const double steps = is_smooth_ ? smooth_margin : rough_margin;
  const Vertex margin{steps * step.x + tolerance_, steps * step.y + tolerance_};
  return {{box.min.x - margin.x, std::max(box.min.y - margin.y, -plane_.pole_y)},
          {box.max.x + margin.x, std::min(box.max.y + margin.y, plane_.pole_y)}};
}

bool Lattice::is_undone_by(const Transform& back, const Plane& origin, double tolerance_m) const {
  std::vector<Vertex> returned = moved_;
  back(returned);
  for (int row = 1; row < side - 1; ++row) {
    for (int col = 1; col < side - 1; ++col) {
      const double miss_m = origin.metres_between(sample(col, row), returned[row * side + col]);
      if (!(miss_m <= tolerance_m)) return false;
    }
  }
  return true;
}

// A curve whose second difference over one step is d strays d / 8 from its chord, and over a part
// of a step by the square of that part. The bend is doubled for what the samples missed.
double Lattice::parts_of_edge(Vertex from, Vertex to) const {
  const double steps =
      std::max(std::abs(to.x - from.x) / step_.x, std::abs(to.y - from.y) / step_.y);
  return std::max(1.0, std::ceil(steps * std::sqrt(2 * bend_ / (8 * tolerance_))));
}

double Lattice::moved_x_near(Vertex point) const {
  const auto index = [](double steps) {
    return std::clamp<int64_t>(std::llround(steps), 0, side - 1);
  };
  return moved_[index((point.y - box_.min.y) / step_.y) * side +
                index((point.x - box_.min.x) / step_.x)]
      .x;
}

}  // namespace patchcensus
