#include "edits/drawing_cost.h"

#include "edits/move_lines.h"

namespace patchcensus {
namespace {

// journal/bugs/jobs/a101-drawing.md has the timings.
constexpr double cost_of_a_row = 10;  // Of one segment.
constexpr double cost_of_an_edited_cell = 0.01;
constexpr double cost_of_a_barriers_cell = 0.5;

// How many columns and rows the two boxes share.
Vertex overlap(const Box& a, const Box& b) {
  if (!a.meets(b)) return {0, 0};
  return {1 + std::min(a.max.x, b.max.x) - std::max(a.min.x, b.min.x),
          1 + std::min(a.max.y, b.max.y) - std::max(a.min.y, b.min.y)};
}

// The mean of max(x, 0), as x goes evenly from a to b.
double mean_above_zero(double a, double b) {
  const auto [low, high] = std::minmax(a, b);
  if (high <= 0) return 0;
  return low >= 0 ? (low + high) / 2 : high * high / (2 * (high - low));
}

// Each edge adds or takes away the part of `place` that lies to its left.
double area_within(const Ring& ring, const Box& place) {
  double area = 0;
  for (size_t i = 0; i < ring.size(); ++i) {
    const Vertex a = ring[i];
    const Vertex b = ring[(i + 1) % ring.size()];
    const double from = std::clamp(a.y, place.min.y, place.max.y);
    const double to = std::clamp(b.y, place.min.y, place.max.y);
    if (from == to) continue;
    const auto x_at = [&](double y) { return std::lerp(a.x, b.x, (y - a.y) / (b.y - a.y)); };
    const auto right_of = [&](double x) { return mean_above_zero(x_at(from) - x, x_at(to) - x); };
    area += (to - from) * (right_of(place.min.x) - right_of(place.max.x));
  }
  return std::abs(area);
}

double cost_of(const Shapes& shapes, double per_cell, const MapInfo& map, const Box& place) {
  double cost = 0;
  const auto add_line = [&](std::span<const Vertex> line, double width_m) {
    for (size_t i = 1; i < line.size(); ++i) {
      Box box{line[i - 1], line[i - 1]};
      box.add({line[i], line[i]});
      const Vertex reach = reach_in_cells(width_m, map, box.min.y, box.max.y);
      const auto [cols, rows] = overlap(grown(box, reach), place);
      const double cells = std::min(cols * rows, 2 * (reach.x * rows + reach.y * cols) + cols);
      cost += cost_of_a_row * rows + per_cell * cells;
    }
  };
  for (const Shapes::Line& line : shapes.lines)
    add_line(shapes.vertices_of(line), shapes.pens[line.pen].width_m);
  const Geotransform to_cells = inverse_of(map.transform);
  for (const Region& area : shapes.areas) {
    for (Polygon polygon : area.polygons) {
      double cells = 0;
      for (Ring& ring : polygon) {
        transform_ring(to_cells, ring);
        add_line(ring, /*width_m=*/0);
        cells += (&ring == &polygon.front() ? 1 : -1) * area_within(ring, place);
      }
      cost += per_cell * std::max(0.0, cells);
    }
  }
  return cost;
}

}  // namespace

double cost_of_drawing(const PlacedChanges& changes, const MapInfo& map, const Rect& rect) {
  return cost_of(changes.edits, cost_of_an_edited_cell, map, box_of(rect)) +
         cost_of(changes.barriers, cost_of_a_barriers_cell, map, box_of(rect));
}

}  // namespace patchcensus
