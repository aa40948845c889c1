// What a transformation does to a box, judged from a lattice of 9 x 9 samples.
//
// PROJ does not say where a projection tears the Earth, ends, or runs off to infinity. But each of
// those shows in the samples: either some have no place, or their fourth differences are as large
// as their second. Where the transformation is smooth, the fourth differences are far smaller.
#pragma once

#include <array>

#include "regions/plane.h"

namespace patchcensus {

class Lattice {
 public:
  // `move` takes points of `box` into `plane`. Errors up to `tolerance`, in the plane's units, do
  // not count against smoothness.
  Lattice(const Box& box, Transform move, const Plane& plane, double tolerance);

  // Whether all samples have a place, and whether none has.
  [[nodiscard]] bool is_complete() const { return std::ranges::all_of(moved_, has_place); }
  [[nodiscard]] bool is_lost() const { return std::ranges::none_of(moved_, has_place); }

  [[nodiscard]] bool is_smooth() const { return is_smooth_; }

  // Where the samples went. Across an antimeridian, x runs on without a jump.
  [[nodiscard]] std::span<const Vertex> moved() const { return moved_; }

  // Holds everywhere that the box goes to, with a margin for what lies between the samples.
  [[nodiscard]] Box footprint() const;

  // Whether `back` returns the samples to within `tolerance_m` of where they were in `origin`.
  // They are moved slightly inwards first, as a box often ends on a pole or the edge of the world.
  [[nodiscard]] bool is_undone_by(const Transform& back, const Plane& origin,
                                  double tolerance_m) const;

  // How far an edge within the box may stray from a straight line once it is moved.
  // Requires: is_smooth().
  [[nodiscard]] double most_stray_of_edge(Vertex from, Vertex to) const;

  // Requires: is_smooth(), and the points lie in the box.
  [[nodiscard]] Ring move(const Ring& points) const;

 private:
  static constexpr int side = 9;

  [[nodiscard]] Vertex sample(int col, int row) const;
  void unwrap();
  [[nodiscard]] static std::array<double, side> weights_at(double steps);
  [[nodiscard]] Vertex interpolate(Vertex point) const;
  [[nodiscard]] std::vector<Vertex> moved_near_the_edge() const;
  [[nodiscard]] Vertex largest_difference(int order, int across, int down) const;
  [[nodiscard]] double largest_difference(int order) const;

  Box box_;
  Vertex step_;
  Transform move_;
  Plane plane_;
  double tolerance_;
  std::vector<Vertex> moved_;  // Row by row.
  double bend_ = 0;            // The largest second difference.
  double span_of_x_ = 0;
  bool is_smooth_ = false;
};

}  // namespace patchcensus
