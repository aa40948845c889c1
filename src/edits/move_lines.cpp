#include "edits/move_lines.h"

#include "edits/line_cells.h"

namespace patchcensus {
namespace {

constexpr double tolerance_cells = 1e-3;
constexpr int most_halvings = 40;

// A longer segment is halved even if its middle lies true, since it may bend like an S.
constexpr double longest_trusted_cells = 512;

// A segment that has no place at its ends and its middle is searched this deep for one.
constexpr int halvings_when_lost = 3;

// Where PROJ changes from one datum shift to another, a line takes a step. It must not open there.
constexpr double longest_step_m = 2'000;

// In a part, in its copy in cells, and among all lines, whose list grows by doubling.
constexpr uint64_t copies_of_vertices = 4;

class LineMover {
 public:
  LineMover(const Transform& to_map, const Plane& plane, const MapInfo& map, double widest_m,
            const Reserve& reserve)
      : to_map_(to_map), reserve_(reserve), plane_(plane), to_cells_(inverse_of(map.transform)) {
    const Geotransform& t = map.transform;
    cell_ = std::min(std::hypot(t[1], t[4]), std::hypot(t[2], t[5]));
    const Vertex reach = reach_in_cells(widest_m, map, 0, static_cast<double>(map.shape.rows));
    Ring outline = grown(box_of(grown(map.rect(), 1)), reach).outline();
    transform_ring(t, outline);
    near_ = box_around(outline);
  }

  Result<> add(uint32_t pen, std::span<const Vertex> line) {
    pen_ = pen;
    if (!to_map_) {
      part_.assign(line.begin(), line.end());
      return end_part();
    }
    places_.assign(line.begin(), line.end());
    for (size_t i = 1; i < line.size(); ++i) places_.push_back(middle_of(line[i - 1], line[i]));
    to_map_(places_);
    for (size_t i = 1; i < line.size(); ++i) {
      TRY(follow({line[i - 1], places_[i - 1]}, places_[line.size() + i - 1], {line[i], places_[i]},
                 0));
    }
    return end_part();
  }

  Shapes moved;

 private:
  struct End {
    Vertex drawn;
    Vertex place;
  };

  static Vertex middle_of(Vertex a, Vertex b) { return {(a.x + b.x) / 2, (a.y + b.y) / 2}; }
  static double apart(Vertex a, Vertex b) { return std::abs(a.x - b.x) + std::abs(a.y - b.y); }
  [[nodiscard]] Vertex beside(Vertex v, Vertex near) const {
    return {plane_.unwrap(v.x, near.x), v.y};
  }

  Result<> follow(const End& from, Vertex middle, const End& to, int halvings) {
    const auto with_place =
        std::ranges::count_if(std::array{from.place, middle, to.place}, has_place);
    if (with_place == 3) {
      const Vertex a = part_.empty() ? from.place : part_.back();
      const Vertex m = beside(middle, a);
      const Vertex b = beside(to.place, m);
      const double length = apart(a, m) + apart(m, b);
      const bool is_straight = apart(m, middle_of(a, b)) <= tolerance_cells * cell_ &&
                               length <= longest_trusted_cells * cell_;
      if (is_straight ||
          (halvings == most_halvings && length * plane_.metres_per_unit < longest_step_m)) {
        if (part_.empty()) part_.push_back(a);
        part_.push_back(b);
        return part_.size() > max_shape_vertices ? too_many_vertices() : reserve();
      }
      if (plane_.shifts_onto(grown({m, m}, {length, length}), near_).empty()) return end_part();
    }
    if (halvings >= (with_place == 0 ? halvings_when_lost : most_halvings)) return end_part();
    const End half{middle_of(from.drawn, to.drawn), middle};
    std::array quarters{middle_of(from.drawn, half.drawn), middle_of(half.drawn, to.drawn)};
    to_map_(quarters);
    TRY(follow(from, quarters[0], half, halvings + 1));
    return follow(half, quarters[1], to, halvings + 1);
  }

  Result<> end_part() {
    for (const double shift : plane_.shifts_onto(box_around(part_), near_)) {
      Ring line = part_;
      for (Vertex& v : line) v.x += shift;
      transform_ring(to_cells_, line);
      if (!std::ranges::all_of(line, is_near_enough)) {
        return fail(Problem::bad_input,
                    "The regions have a vertex impossibly far from the map; check their CRS.");
      }
      moved.add_line(pen_, line);
    }
    part_.clear();
    return moved.vertices.size() > 2 * max_shape_vertices ? too_many_vertices() : reserve();
  }

  Result<> reserve() const {
    return reserve_(sizeof(Vertex) * (moved.vertices.size() + part_.size()));
  }

  const Transform& to_map_;
  const Reserve& reserve_;
  Plane plane_;
  Geotransform to_cells_;
  double cell_ = 0;  // These two are in the map's coordinates, as is the part.
  Box near_;
  uint32_t pen_ = 0;
  Ring part_;
  Ring places_;  // Of a line's vertices, and then of the middles of its segments.
};

}  // namespace

// Cells are narrowest at one end of the rows. Their height changes slowly, which a tenth covers.
Vertex reach_in_cells(double width_m, const MapInfo& map, double top, double bottom) {
  Vertex reach;
  if (width_m == 0) return reach;
  const GroundCircle circle = circle_on(map, reach_of_width(width_m) * (map.ground ? 1.1 : 1));
  for (int round = 0; round < (map.ground ? 3 : 1); ++round) {
    for (const double y : {top - reach.y - 1, (top + bottom) / 2, bottom + reach.y + 1}) {
      const auto [width, height] = circle.cell_m(std::llrint(std::clamp(y, 0.0, 0x1p31)));
      reach = {std::max(reach.x, circle.radius_m / width),
               std::max(reach.y, circle.radius_m / height)};
    }
  }
  return reach;
}

Result<> move_lines(Shapes& shapes, const Transform& to_map, const Plane& plane, const MapInfo& map,
                    const Reserve& reserve_extra) {
  if (shapes.lines.empty()) return {};
  const Reserve reserve = in_steps([&](uint64_t bytes) {
    return reserve_extra(copies_of_vertices *
                         (bytes - std::min(bytes, sizeof(Vertex) * shapes.vertices.size())));
  });
  LineMover mover(to_map, plane, map, std::ranges::max(shapes.pens, {}, &Pen::width_m).width_m,
                  reserve);
  for (const Shapes::Line& line : shapes.lines) TRY(mover.add(line.pen, shapes.vertices_of(line)));
  shapes.lines = std::move(mover.moved.lines);
  shapes.vertices = std::move(mover.moved.vertices);
  return {};
}

}  // namespace patchcensus
