#include "edits/shape_index.h"

#include <boost/geometry.hpp>
#include <boost/geometry/index/rtree.hpp>

#include "base/called_off.h"
#include "edits/line_cells.h"
#include "edits/move_lines.h"
#include "regions/mask.h"

namespace patchcensus {
namespace {

namespace geometry = boost::geometry;

constexpr uint32_t segments_per_item = 8;

// Drawing takes about a minute of one core for this many rows and columns of items.
constexpr double max_length_cells = 2e9;

// One polygon, or a few segments of one line.
struct Item {
  uint32_t pen = 0;
  uint32_t first = 0;     // Among the placed polygons, or the vertices.
  uint32_t segments = 0;  // None for a polygon.
};

using Corner = geometry::model::point<float, 2, geometry::cs::cartesian>;
using Bounds = geometry::model::box<Corner>;
using Leaf = std::pair<Bounds, Item>;

// Floats nearly halve the tree. They are rounded outwards, so it misses nothing.
Bounds bounds_of(const Box& box) {
  const auto below = [](double x) { return std::nextafter(static_cast<float>(x), -HUGE_VALF); };
  return {{below(box.min.x), below(box.min.y)}, {-below(-box.max.x), -below(-box.max.y)}};
}

Box box_of(std::span<const Vertex> line) {
  Box box;
  for (const Vertex v : line) box.add({v, v});
  return box;
}

bool meets(std::span<const Vertex> line, const Box& box) {
  const Vertex centre = box.centre();
  return line.end() != std::ranges::adjacent_find(line, [&](Vertex a, Vertex b) {
           const Vertex step{b.x - a.x, b.y - a.y};
           return box_of(std::array{a, b}).meets(box) &&
                  2 * std::abs(step.x * (centre.y - a.y) - step.y * (centre.x - a.x)) <=
                      std::abs(step.x) * box.height() + std::abs(step.y) * box.width();
         });
}

}  // namespace

struct ShapeIndex::Tree {
  MapInfo map;
  Shapes shapes;  // Without its areas.
  RegionSet areas;
  geometry::index::rtree<Leaf, geometry::index::linear<16>> leaves{};

  [[nodiscard]] std::span<const Vertex> line_of(const Item& item) const {
    return std::span(shapes.vertices).subspan(item.first, item.segments + 1);
  }

  // With a cell to spare, for the cells that it only touches and for rounding.
  [[nodiscard]] Vertex reach_of(const Item& item) const {
    const Box box = box_of(line_of(item));
    const Vertex reach = reach_in_cells(shapes.pens[item.pen].width_m, map, box.min.y, box.max.y);
    return {reach.x + 1, reach.y + 1};
  }

  [[nodiscard]] bool may_touch(const Item& item, const Box& box) const {
    if (item.segments > 0) return meets(line_of(item), grown(box, reach_of(item)));
    const Polygon& polygon = areas.polygon_of(areas.placed_polygons()[item.first]);
    const auto comes_near = [&](const Ring& ring) { return meets(ring, grown(box, {1, 1})); };
    return std::ranges::any_of(polygon, comes_near) || contains(polygon, box.centre());
  }

  void add_spans(const Item& item, const Rect& rect, std::vector<RowSpan>& spans) const {
    if (item.segments == 0) {
      const PlacedPolygon& polygon = areas.placed_polygons()[item.first];
      const Rect shared = intersect(polygon.box, rect);
      if (shared.empty()) return;
      const Mask mask(areas, {&polygon, 1}, shared);
      std::ranges::copy(mask.spans_of_rows(shared.row, shared.end_row()),
                        std::back_inserter(spans));
      return;
    }
    const GroundCircle circle = circle_on(map, reach_of_width(shapes.pens[item.pen].width_m));
    const double rows = reach_of(item).y + 1;
    const auto line = line_of(item);
    for (size_t i = 1; i < line.size(); ++i) {
      const auto [top, bottom] = std::minmax(line[i - 1].y, line[i].y);
      const int64_t row = std::llrint(top - rows);
      const Rect near{rect.col, row, rect.cols, std::llrint(bottom + rows) - row};
      add_cells_touched(line[i - 1], line[i], circle, intersect(near, rect), spans);
    }
  }
};

Result<ShapeIndex> ShapeIndex::of(Shapes shapes, const MapInfo& map) {
  ShapeIndex index;
  if (shapes.empty()) return index;
  TRY_ASSIGN(RegionSet areas, RegionSet::place(std::exchange(shapes.areas, {}), map, map.rect()));
  const auto tree = std::make_shared<Tree>(Tree{map, std::move(shapes), std::move(areas)});
  std::vector<Leaf> leaves;
  size_t items = tree->areas.placed_polygons().size();
  for (const Shapes::Line& line : tree->shapes.lines)
    items += (line.count + segments_per_item - 2) / segments_per_item;
  leaves.reserve(items);
  double length_cells = 0;
  const Box whole = box_of(map.rect());
  const auto add = [&](const Box& box, const Item& item) {
    if (!box.meets(whole)) return;
    leaves.emplace_back(bounds_of(box), item);
    length_cells += std::min(box.width(), whole.width()) + std::min(box.height(), whole.height());
  };
  for (uint32_t i = 0; const PlacedPolygon& polygon : tree->areas.placed_polygons()) {
    add(box_of(polygon.box), {tree->shapes.pen_of_area[polygon.region], i++});
  }
  for (const Shapes::Line& line : tree->shapes.lines) {
    for (uint32_t i = 0; i + 1 < line.count; i += segments_per_item) {
      const Item item{line.pen, line.first + i, std::min(segments_per_item, line.count - 1 - i)};
      add(grown(box_of(tree->line_of(item)), tree->reach_of(item)), item);
    }
  }
  if (length_cells > std::max(max_length_cells, whole.width() * whole.height() / 4)) {
    return fail(Problem::bad_input,
                "The regions cross the map so often that drawing them would cost too much; check "
                "their CRS, or dissolve those that overlap.");
  }
  tree->leaves = {leaves.begin(), leaves.end()};
  index.tree_ = tree;
  return index;
}

bool ShapeIndex::may_touch(const Rect& rect) const {
  if (!tree_) return false;
  const Box box = box_of(rect);
  return std::any_of(tree_->leaves.qbegin(geometry::index::intersects(bounds_of(box))),
                     tree_->leaves.qend(),
                     [&](const Leaf& leaf) { return tree_->may_touch(leaf.second, box); });
}

Result<> ShapeIndex::draw(const Rect& rect, const Draw& take) const {
  if (!tree_) return {};
  std::vector<Leaf> near;
  tree_->leaves.query(geometry::index::intersects(bounds_of(box_of(rect))),
                      std::back_inserter(near));
  std::ranges::sort(near, {}, [](const Leaf& leaf) { return leaf.second.pen; });
  std::vector<RowSpan> spans;
  for (const auto& [bounds, item] : near) {
    TRY(check_still_wanted());
    spans.clear();
    tree_->add_spans(item, rect, spans);
    if (!spans.empty()) TRY(take(tree_->shapes.pens[item.pen].code, spans));
  }
  return {};
}

}  // namespace patchcensus
