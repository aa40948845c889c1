#include "regions/densify.h"

#include <tuple>

namespace patchcensus {
namespace {

// An edge is not measured if the lattice puts it this many times within the tolerance.
constexpr double safety_factor = 8;

// A longer edge may bend both ways, which its middle alone would not show.
constexpr double longest_plain_edge_m = 5'000;
constexpr size_t steps_on_a_long_edge = 8;

// With both its ends.
void append_edge(Vertex from, Vertex to, size_t parts, Ring& ring) {
  ring.push_back(from);
  const bool is_reversed = std::tie(to.x, to.y) < std::tie(from.x, from.y);
  const Vertex low = is_reversed ? to : from;
  const Vertex high = is_reversed ? from : to;
  for (size_t k = 1; k < parts; ++k) {
    const double t = static_cast<double>(is_reversed ? parts - k : k) / static_cast<double>(parts);
    ring.push_back({std::lerp(low.x, high.x, t), std::lerp(low.y, high.y, t)});
  }
  ring.push_back(to);
}

double largest_second_difference(std::span<const Vertex> points) {
  double largest = 0;
  for (size_t i = 2; i < points.size(); ++i) {
    largest = std::max(largest, std::hypot(points[i - 2].x + points[i].x - 2 * points[i - 1].x,
                                           points[i - 2].y + points[i].y - 2 * points[i - 1].y));
  }
  return largest;
}

}  // namespace

std::optional<std::vector<double>> parts_of_edges(const Ring& ring, const Plane& drawn,
                                                  const Lattice& lattice, double tolerance) {
  std::vector<double> parts(ring.size() - 1, 1);
  Ring samples;
  for (size_t i = 0; i < parts.size(); ++i) {
    const Vertex from = ring[i];
    const Vertex to = ring[i + 1];
    if (safety_factor * lattice.most_stray_of_edge(from, to) <= tolerance) continue;
    const double length_m = drawn.metres_per_unit * std::hypot(to.x - from.x, to.y - from.y);
    const size_t steps = length_m > longest_plain_edge_m ? steps_on_a_long_edge : 2;
    samples.clear();
    append_edge(from, to, steps, samples);
    const Ring moved = lattice.move(samples);
    if (!std::ranges::all_of(moved, has_place)) return std::nullopt;
    // As in Lattice::most_stray_of_edge, with twice its margin since there are fewer samples.
    const double stray = 4 * largest_second_difference(moved) / 8;
    parts[i] = std::max(1.0, std::ceil(static_cast<double>(steps) * std::sqrt(stray / tolerance)));
  }
  return parts;
}

Ring densified(const Ring& ring, std::span<const double> parts) {
  Ring dense{ring.front()};
  dense.reserve(ring.size());
  for (size_t i = 0; i < parts.size(); ++i) {
    dense.pop_back();
    append_edge(ring[i], ring[i + 1], static_cast<size_t>(parts[i]), dense);
  }
  return dense;
}

}  // namespace patchcensus
