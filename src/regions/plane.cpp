#include "regions/plane.h"

#include <numbers>

namespace patchcensus {
namespace {

// Coordinates that are more turns apart than this are in the wrong units, and are not wrapped.
constexpr int max_turns = 3;

}  // namespace

bool Plane::has_edge_in_doubt(std::span<const Vertex> line) const {
  constexpr double rounding = 1e-7;  // Of a turn, which is four metres.
  return period > 0 && line.end() != std::ranges::adjacent_find(line, [&](Vertex a, Vertex b) {
                         const double turns = std::abs(a.x - b.x) / period;
                         return turns > 0.5 + rounding && turns < 1 - rounding &&
                                std::abs(a.y + b.y) < 2 * (pole_y - rounding * period);
                       });
}

double Plane::metres_between(Vertex a, Vertex b) const {
  const double narrowing = std::cos(a.y / pole_y * std::numbers::pi / 2);
  return metres_per_unit * std::hypot((unwrap(b.x, a.x) - a.x) * narrowing, b.y - a.y);
}

std::vector<double> Plane::shifts_onto(const Box& box, const Box& target) const {
  const int turns = period == 0 ? 0 : max_turns;
  std::vector<double> shifts;
  for (int turn = -turns; turn <= turns; ++turn) {
    if (box.shifted(turn * period).meets(target)) shifts.push_back(turn * period);
  }
  return shifts;
}

}  // namespace patchcensus
