#include "regions/off_the_map.h"

#include <set>

#include "grid/trigonometry.h"
#include "regions/tile_projector.h"

namespace patchcensus {
namespace {

constexpr int pieces_per_side = 8;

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

// In proportion to the ground, where the plane has longitude and latitude.
double area_of(const Ring& ring, const Plane& plane) {
  const double degrees = 90 / plane.pole_y;
  const auto level = [&](double y) {
    return plane.is_lon_lat() ? sine_of(std::clamp(y * degrees, -90.0, 90.0)) : y;
  };
  const double base = ring.empty() ? 0 : level(ring.front().y);
  double area = 0;
  double from = 0;
  for (size_t i = 1; i < ring.size(); ++i) {  // Simpson's rule, along each edge.
    const double middle = level((ring[i - 1].y + ring[i].y) / 2) - base;
    const double to = level(ring[i].y) - base;
    area += (ring[i].x - ring[i - 1].x) * (std::exchange(from, to) + 4 * middle + to) / 6;
  }
  return std::abs(area);
}

double area_of(const Polygon& polygon, const Plane& plane) {
  double area = 0;
  for (const Ring& ring : polygon)
    area += (&ring == polygon.data() ? 1 : -1) * area_of(ring, plane);
  return std::max(area, 0.0);
}

Ring in_cells(Ring points, const CrsPair& crs, const MapInfo& map) {
  const double middle_x = box_on_the_map(map.rect(), map).centre().x;
  crs.to_map(points);
  for (Vertex& point : points) point.x = crs.map.unwrap(point.x, middle_x);
  transform_ring(inverse_of(map.transform), points);
  return points;
}

// What takes the points of `box` to the map's cells, if that is affine to within `tolerance`, which
// is in the box's units.
std::optional<Geotransform> affine_to_cells(const Box& box, double tolerance, const CrsPair& crs,
                                            const MapInfo& map) {
  const Ring drawn{box.min, {box.max.x, box.min.y}, {box.min.x, box.max.y},
                   box.max, box.centre(),           {box.centre().x, box.min.y}};
  const Ring cells = in_cells(drawn, crs, map);
  const Vertex east{(cells[1].x - cells[0].x) / box.width(),
                    (cells[1].y - cells[0].y) / box.width()};
  const Vertex north{(cells[2].x - cells[0].x) / box.height(),
                     (cells[2].y - cells[0].y) / box.height()};
  const Geotransform affine{cells[0].x - east.x * box.min.x - north.x * box.min.y, east.x, north.x,
                            cells[0].y - east.y * box.min.x - north.y * box.min.y, east.y, north.y};
  const Geotransform back = inverse_of(affine);
  for (size_t i = 0; i < drawn.size(); ++i) {
    const auto [x, y] = transformed(back, cells[i].x, cells[i].y);
    if (!(std::hypot(x - drawn[i].x, y - drawn[i].y) <= tolerance)) return std::nullopt;
  }
  return affine;
}

// Clips polygons to the map. Where the way into its cells bends, they are first cut into quarters.
struct Clipper {
  const CrsPair& crs;
  const MapInfo& map;
  double least_area = 0;  // A piece that is smaller is not cut again.

  [[nodiscard]] double area_on_the_map(const Polygon& polygon, int cuts_left) const {
    const double area = area_of(polygon, crs.drawn);
    if (!(area > 0)) return 0;
    const Box box = box_around(polygon.front());
    const double thickness = area_of(polygon, Plane()) / std::hypot(box.width(), box.height());
    const bool is_last = cuts_left == 0 || area < least_area;
    const double tolerance = is_last ? std::min(box.width(), box.height()) / 4 : thickness / 200;
    if (const auto to_cells = affine_to_cells(box, tolerance, crs, map)) {
      Polygon moved = polygon;
      for (Ring& ring : moved) transform_ring(*to_cells, ring);
      moved = clip(moved, box_of(map.rect()));
      for (Ring& ring : moved) transform_ring(inverse_of(*to_cells), ring);
      return area_of(moved, crs.drawn);
    }
    const Vertex centre = box.centre();
    if (is_last) {  // The projection has a seam here, or ends.
      const Vertex cell = in_cells({centre}, crs, map).front();
      return box_of(map.rect()).contains({cell, cell}) ? area : 0;
    }
    double sum = 0;
    for (const Vertex corner : {box.min, {box.max.x, box.min.y}, box.max, {box.min.x, box.max.y}}) {
      sum += area_on_the_map(clip(polygon, box_around({centre, corner})), cuts_left - 1);
    }
    return sum;
  }
};

// The lines between a region's strips. Some follow its vertices, so that no thin part is missed.
std::vector<double> lines_across(const Region& region) {
  constexpr size_t count = 64;
  std::vector<double> levels;
  for (const Polygon& polygon : region.polygons) {
    for (const Vertex vertex : polygon.front()) levels.push_back(vertex.y);
  }
  std::ranges::sort(levels);
  std::set<double> lines;
  for (size_t i = 0; i <= count; ++i) {
    lines.insert({levels[i * (levels.size() - 1) / count],
                  std::lerp(levels.front(), levels.back(), static_cast<double>(i) / count)});
  }
  return {lines.begin(), lines.end()};
}

// From west to east, where the line at `y` enters a polygon (1) or leaves one (-1).
std::vector<std::pair<double, int>> crossings_at(double y, const Region& region) {
  std::vector<std::pair<double, int>> crossings;
  for (const Polygon& polygon : region.polygons) {
    const auto first = std::ssize(crossings);
    for (const Ring& ring : polygon) {
      for (size_t i = 1; i < ring.size(); ++i) {
        if ((ring[i - 1].y > y) == (ring[i].y > y)) continue;
        const auto [a, b] = std::ranges::minmax(ring[i - 1], ring[i], {}, &Vertex::y);
        crossings.emplace_back(a.x + (b.x - a.x) * (y - a.y) / (b.y - a.y), 1);
      }
    }
    std::sort(crossings.begin() + first, crossings.end());
    for (size_t i = first + 1; i < crossings.size(); i += 2) crossings[i].second = -1;
  }
  std::ranges::sort(crossings);
  return crossings;
}

struct Areas {
  double all = 0;
  double on_the_map = 0;
};

struct Cover {
  Areas once;   // The union of a region's polygons.
  Areas again;  // What their sum counts too often.
};

// Estimated along the middle of each strip.
Cover cover_of(const Region& region, const CrsPair& crs, const MapInfo& map) {
  Cover cover;
  double place = 0.5;  // Steps of the golden ratio spread the points evenly.
  const std::vector<double> lines = lines_across(region);
  for (size_t line = 1; line < lines.size(); ++line) {
    const double y = (lines[line - 1] + lines[line]) / 2;
    const auto crossings = crossings_at(y, region);
    for (int i = 1, depth = 0; i < std::ssize(crossings); ++i) {
      depth += crossings[i - 1].second;
      if (depth < 1 || crossings[i - 1].first == crossings[i].first) continue;
      const Box box{{crossings[i - 1].first, lines[line - 1]}, {crossings[i].first, lines[line]}};
      Ring points(8);
      for (Vertex& point : points) {
        place = std::fmod(place + std::numbers::phi, 1);
        point = {box.min.x + place * box.width(), y};
      }
      const double each = area_of(box.outline(), crs.drawn) / static_cast<double>(points.size());
      for (const Vertex cell : in_cells(std::move(points), crs, map)) {
        cover.once.all += each;
        cover.again.all += (depth - 1) * each;
        if (!box_of(map.rect()).contains({cell, cell})) continue;
        cover.once.on_the_map += each;
        cover.again.on_the_map += (depth - 1) * each;
      }
    }
  }
  return cover;
}

bool is_partly_off(const Region& region, const CrsPair& crs, const MapInfo& map,
                   const TimeLimit& limit) {
  constexpr int most_cuts = 6;
  constexpr double least_share = 1.0 / 256;
  double all = 0;
  for (const Polygon& polygon : region.polygons) all += area_of(polygon, crs.drawn);
  const Clipper clipper{crs, map, least_share * all};
  double on_the_map = 0;
  for (const Polygon& polygon : region.polygons) {
    if (limit.has_passed()) break;
    on_the_map += clipper.area_on_the_map(polygon, most_cuts);
  }
  constexpr double rounding = 1e-5;  // So that exactly a tenth is never over a tenth.
  if (region.polygons.size() > 1 && on_the_map > 0 && on_the_map < (1 - rounding) * all &&
      !limit.has_passed()) {
    const auto [once, again] = cover_of(region, crs, map);
    const bool is_deep = again.all > once.all;  // The smaller estimate has the smaller error.
    all = is_deep ? once.all : all - again.all;
    on_the_map = is_deep ? once.on_the_map : on_the_map - again.on_the_map;
  }
  return on_the_map < (1 - tolerated_share_off_the_map - rounding) * all;
}

}  // namespace

void mark_regions_partly_off(std::vector<Region>& regions, const CrsPair& crs, const MapInfo& map,
                             const TimeLimit& limit) {
  const std::vector<Box> edge = boxes_along_the_edge(crs, map);
  // If a corner is off the Earth, the map may also end within its rectangle, at the projection's
  // edge.
  Ring corners = box_of(map.rect()).outline();
  transform_ring(map.transform, corners);
  const bool ends_at_its_edge =
      std::ranges::all_of(corners, [&](Vertex corner) { return is_on_the_earth(corner, crs); });
  for (Region& region : regions) {
    Box box;
    for (const Polygon& polygon : region.polygons) box.add(box_around(polygon.front()));
    const auto is_near = [&](const Box& piece) {
      if (piece.max.y < box.min.y || box.max.y < piece.min.y) return false;
      const double x = piece.centre().x;
      return box.meets(piece.shifted(crs.drawn.unwrap(x, box.centre().x) - x));
    };
    if (ends_at_its_edge && std::ranges::none_of(edge, is_near)) continue;
    if (limit.has_passed()) return;  // Placing the regions then fails.
    region.is_partly_off_the_map = is_partly_off(region, crs, map, limit);
  }
}

}  // namespace patchcensus
