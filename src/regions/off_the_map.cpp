#include "regions/off_the_map.h"

#include "regions/tile_projector.h"

namespace patchcensus {
namespace {

constexpr int pieces_per_side = 8;
constexpr int lattice_side = 32;

// Boxes in the regions' CRS that together hold the map's edge.
std::vector<Box> boxes_along_the_edge(const CrsPair& crs, const MapInfo& map) {
  const Ring corners = box_of(map.rect()).outline();
  Ring edge{corners[0]};
  for (size_t side = 1; side < corners.size(); ++side) {
    const Vertex from = corners[side - 1];
    const Vertex to = corners[side];
    for (int piece = 1; piece <= pieces_per_side; ++piece) {
      edge.push_back({from.x + (to.x - from.x) * piece / pieces_per_side,
                      from.y + (to.y - from.y) * piece / pieces_per_side});
    }
  }
  transform_ring(map.transform, edge);
  crs.to_drawn(edge);
  std::vector<Box> boxes;
  for (size_t i = 1; i < edge.size(); ++i) {
    if (!has_place(edge[i - 1]) || !has_place(edge[i])) continue;
    const Box box =
        box_around({edge[i - 1], {crs.drawn.unwrap(edge[i].x, edge[i - 1].x), edge[i].y}});
    const double bulge = std::hypot(box.width(), box.height()) / 20;  // The piece may be curved.
    boxes.push_back(
        {{box.min.x - bulge, box.min.y - bulge}, {box.max.x + bulge, box.max.y + bulge}});
  }
  return boxes;
}

// The points of a lattice over `box` that lie in the region.
Ring points_in(const Region& region, const Box& box) {
  Ring points;
  const double step = box.width() / lattice_side;
  for (int row = 0; row < lattice_side; ++row) {
    const double y = box.min.y + box.height() * (row + 0.5) / lattice_side;
    uint64_t inside = 0;  // A bit for each point of this row.
    for (const Polygon& polygon : region.polygons) {
      uint64_t in_polygon = 0;
      for (const Ring& ring : polygon) {
        for (size_t i = 1; i < ring.size(); ++i) {
          const auto& [a, b] = std::tie(ring[i - 1], ring[i]);
          if ((a.y > y) == (b.y > y)) continue;
          // An edge that crosses the row changes the side of all the points to its west.
          const double col = (a.x + (b.x - a.x) * (y - a.y) / (b.y - a.y) - box.min.x) / step;
          if (col > 0) in_polygon ^= (1ULL << std::lround(std::min<double>(col, lattice_side))) - 1;
        }
      }
      inside |= in_polygon;
    }
    for (int col = 0; col < lattice_side; ++col) {
      if ((inside >> col & 1) != 0) points.push_back({box.min.x + step * (col + 0.5), y});
    }
  }
  return points;
}

Ring in_cells(Ring points, const CrsPair& crs, const MapInfo& map) {
  const double middle_x = box_on_the_map(map.rect(), map).centre().x;
  crs.to_map(points);
  for (Vertex& point : points) point.x = crs.map.unwrap(point.x, middle_x);
  transform_ring(inverse_of(map.transform), points);
  return points;
}

// What takes the points of `box` to the map's cells, if that is affine to a hundredth of the box.
// It is for any small region, and spares PROJ a thousand points for each of 300,000.
std::optional<Geotransform> affine_to_cells(const Box& box, const CrsPair& crs,
                                            const MapInfo& map) {
  const Ring drawn{box.min, {box.max.x, box.min.y}, {box.min.x, box.max.y}, box.max, box.centre()};
  const Ring cells = in_cells(drawn, crs, map);
  const Vertex east{(cells[1].x - cells[0].x) / box.width(),
                    (cells[1].y - cells[0].y) / box.width()};
  const Vertex north{(cells[2].x - cells[0].x) / box.height(),
                     (cells[2].y - cells[0].y) / box.height()};
  const Geotransform affine{cells[0].x - east.x * box.min.x - north.x * box.min.y, east.x, north.x,
                            cells[0].y - east.y * box.min.x - north.y * box.min.y, east.y, north.y};
  const Box extent = box_around(cells);
  for (size_t i = 0; i < drawn.size(); ++i) {
    const auto [col, row] = transformed(affine, drawn[i].x, drawn[i].y);
    if (!(std::abs(col - cells[i].x) <= extent.width() / 100 &&
          std::abs(row - cells[i].y) <= extent.height() / 100)) {
      return std::nullopt;
    }
  }
  return affine;
}

bool is_partly_off(const Region& region, const Box& box, const CrsPair& crs, const MapInfo& map) {
  Ring points = points_in(region, box);
  if (const auto affine = affine_to_cells(box, crs, map)) {
    transform_ring(*affine, points);
  } else {
    points = in_cells(std::move(points), crs, map);
  }
  const auto on_the_map = std::ranges::count_if(
      points, [&](Vertex point) { return box_of(map.rect()).contains({point, point}); });
  return static_cast<double>(on_the_map) <
         (1 - tolerated_share_off_the_map) * static_cast<double>(points.size());
}

}  // namespace

void mark_regions_partly_off(std::vector<Region>& regions, const CrsPair& crs, const MapInfo& map,
                             const TimeLimit& limit) {
  const std::vector<Box> edge = boxes_along_the_edge(crs, map);
  for (Region& region : regions) {
    Box box;
    for (const Polygon& polygon : region.polygons) box.add(box_around(polygon.front()));
    const auto is_near = [&](const Box& piece) {
      if (piece.max.y < box.min.y || box.max.y < piece.min.y) return false;
      const double x = piece.centre().x;
      return box.meets(piece.shifted(crs.drawn.unwrap(x, box.centre().x) - x));
    };
    if (std::ranges::none_of(edge, is_near)) continue;
    if (limit.has_passed()) return;  // Placing the regions then fails.
    region.is_partly_off_the_map = is_partly_off(region, box, crs, map);
  }
}

}  // namespace patchcensus
