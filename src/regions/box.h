// Upright boxes in any plane coordinates, and what a polygon has in common with one.
#pragma once

#include <algorithm>
#include <limits>

#include "grid/rect.h"
#include "regions/layer.h"

namespace patchcensus {

inline constexpr double unbounded = std::numeric_limits<double>::infinity();

// It includes its sides. The default box is empty.
struct Box {
  Vertex min{unbounded, unbounded};
  Vertex max{-unbounded, -unbounded};

  [[nodiscard]] static Box everything() {
    return {{-unbounded, -unbounded}, {unbounded, unbounded}};
  }

  [[nodiscard]] double width() const { return max.x - min.x; }
  [[nodiscard]] double height() const { return max.y - min.y; }
  [[nodiscard]] Vertex centre() const { return {(min.x + max.x) / 2, (min.y + max.y) / 2}; }
  [[nodiscard]] Box shifted(double x) const { return {{min.x + x, min.y}, {max.x + x, max.y}}; }
  [[nodiscard]] Ring outline() const { return {min, {max.x, min.y}, max, {min.x, max.y}, min}; }

  [[nodiscard]] bool meets(const Box& other) const {
    return min.x <= other.max.x && other.min.x <= max.x && min.y <= other.max.y &&
           other.min.y <= max.y;
  }
  [[nodiscard]] bool contains(const Box& other) const {
    return min.x <= other.min.x && other.max.x <= max.x && min.y <= other.min.y &&
           other.max.y <= max.y;
  }

  void add(const Box& other) {
    min = {std::min(min.x, other.min.x), std::min(min.y, other.min.y)};
    max = {std::max(max.x, other.max.x), std::max(max.y, other.max.y)};
  }
};

[[nodiscard]] Box box_of(const Rect& cells);
[[nodiscard]] Box box_around(const Ring& ring);

// By the even-odd rule, so holes are outside.
[[nodiscard]] bool contains(const Polygon& polygon, Vertex point);

// The part of `polygon` inside `box`, which has no rings if there is none. Where the box cuts a
// ring into several parts, edges along the box's sides still join them and enclose nothing.
[[nodiscard]] Polygon clip(const Polygon& polygon, const Box& box);

// Whether `clipped`, a result of clip(), is the whole box.
[[nodiscard]] bool fills(const Polygon& clipped, const Box& box);

void shift(Polygon& polygon, double x);

}  // namespace patchcensus
