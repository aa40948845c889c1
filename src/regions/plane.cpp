#include "regions/plane.h"

#include <numbers>

namespace patchcensus {
namespace {

// Coordinates that are more turns apart than this are in the wrong units, and are not wrapped.
constexpr int max_turns = 3;

}  // namespace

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
