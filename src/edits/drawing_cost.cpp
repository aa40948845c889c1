#include "edits/drawing_cost.h"

#include "edits/move_lines.h"

namespace patchcensus {
namespace {

// journal/bug-a101-drawing.md has the timings.
constexpr double cost_of_a_row = 10;  // Of one segment.
constexpr double cost_of_an_edited_cell = 0.01;
constexpr double cost_of_a_barriers_cell = 0.5;

// How many columns and rows the two boxes share.
Vertex overlap(const Box& a, const Box& b) {
  if (!a.meets(b)) return {0, 0};
  return {1 + std::min(a.max.x, b.max.x) - std::max(a.min.x, b.min.x),
          1 + std::min(a.max.y, b.max.y) - std::max(a.min.y, b.min.y)};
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
      for (Ring& ring : polygon) {
        transform_ring(to_cells, ring);
        add_line(ring, /*width_m=*/0);
      }
      const auto [cols, rows] = overlap(box_around(polygon.front()), place);
      cost += per_cell * cols * rows;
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
