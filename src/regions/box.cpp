#include "regions/box.h"

namespace patchcensus {
namespace {

using Axis = double Vertex::*;

bool encloses(const Ring& ring, Vertex point) {
  bool inside = false;
  for (size_t i = 1; i < ring.size(); ++i) {
    const auto [low, high] = std::ranges::minmax(ring[i - 1], ring[i], {}, &Vertex::y);
    if (point.y < low.y || point.y >= high.y) continue;
    inside ^= low.x + (point.y - low.y) * (high.x - low.x) / (high.y - low.y) < point.x;
  }
  return inside;
}

// One step of Sutherland and Hodgman's algorithm. It keeps the side of `limit` to which `sign`
// points.
Ring clip_at(const Ring& ring, Axis axis, double limit, double sign) {
  const auto is_kept = [&](Vertex v) { return sign * (v.*axis - limit) >= 0; };
  Ring kept;
  for (size_t i = 1; i < ring.size(); ++i) {
    if (is_kept(ring[i - 1]) != is_kept(ring[i])) {
      // In a fixed order, so that two polygons that share the edge get the same point.
      const auto [a, b] = std::ranges::minmax(ring[i - 1], ring[i], {}, axis);
      const double part = (limit - a.*axis) / (b.*axis - a.*axis);
      kept.push_back({a.x + part * (b.x - a.x), a.y + part * (b.y - a.y)});
      kept.back().*axis = limit;
    }
    if (is_kept(ring[i])) kept.push_back(ring[i]);
  }
  if (!kept.empty()) kept.push_back(kept.front());
  return kept;
}

// Whether every edge of a clipped ring runs along a side of the box. If so, the ring encloses
// either all of the box or none of it.
bool keeps_to_the_sides(const Ring& ring, const Box& box) {
  const auto crosses_the_box = [&](Vertex a, Vertex b) {
    return !(a.x == b.x && (a.x == box.min.x || a.x == box.max.x)) &&
           !(a.y == b.y && (a.y == box.min.y || a.y == box.max.y));
  };
  return std::ranges::adjacent_find(ring, crosses_the_box) == ring.end();
}

}  // namespace

Box box_of(const Rect& rect) {
  return {{static_cast<double>(rect.col), static_cast<double>(rect.row)},
          {static_cast<double>(rect.end_col()), static_cast<double>(rect.end_row())}};
}

Box box_around(const Ring& ring) {
  Box box;
  for (const Vertex v : ring) box.add({v, v});
  return box;
}

bool contains(const Polygon& polygon, Vertex point) {
  const auto is_around = [&](const Ring& ring) { return encloses(ring, point); };
  return std::ranges::count_if(polygon, is_around) % 2 == 1;
}

Polygon clip(const Polygon& polygon, const Box& box) {
  Polygon clipped;
  for (const Ring& ring : polygon) {
    Ring part = clip_at(clip_at(ring, &Vertex::x, box.min.x, 1), &Vertex::x, box.max.x, -1);
    part = clip_at(clip_at(part, &Vertex::y, box.min.y, 1), &Vertex::y, box.max.y, -1);
    const bool is_outline = clipped.empty();
    if (part.size() >= 4 && !keeps_to_the_sides(part, box)) {
      clipped.push_back(std::move(part));
    } else if (encloses(part, box.centre())) {
      if (!is_outline) return {};
      clipped.push_back(box.outline());
    } else if (is_outline) {
      return {};
    }
  }
  return clipped;
}

bool fills(const Polygon& clipped, const Box& box) {
  return clipped.size() == 1 && keeps_to_the_sides(clipped.front(), box);
}

void shift(Polygon& polygon, double x) {
  for (Ring& ring : polygon) {
    for (Vertex& vertex : ring) vertex.x += x;
  }
}

}  // namespace patchcensus
