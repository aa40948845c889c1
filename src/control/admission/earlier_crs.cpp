#include "control/admission/earlier_crs.h"

#include "census/same_place.h"
#include "raster/sandboxed/placing.h"

namespace patchcensus {
namespace {

constexpr double rounding_cells = 1e-6;
constexpr double same_place_cells = 1e-3;

// A few vertices of each shape, in the map's coordinates.
struct Landmarks {
  const MapInfo& map;
  Ring vertices;

  // A shape with a CRS may have been cut at the map's edge, which is then no vertex of its own.
  void add(std::span<const Vertex> line, const Geotransform& to_cells = {0, 1, 0, 0, 0, 1}) {
    const auto is_at_edge = [](double at, int64_t cells) {
      return std::min(std::abs(at), std::abs(at - static_cast<double>(cells))) < rounding_cells;
    };
    for (const Vertex v : line.first(std::min<size_t>(line.size(), 4))) {
      const auto [col, row] = transformed(to_cells, v.x, v.y);
      if (is_at_edge(col, map.shape.cols) || is_at_edge(row, map.shape.rows)) continue;
      const auto [x, y] = transformed(map.transform, col, row);
      vertices.push_back({x, y});
    }
  }
};

Landmarks landmarks_of(const std::vector<Region>& regions, const MapInfo& map) {
  Landmarks marks{map};
  for (const Region& region : regions) {
    if (region.disc) marks.add({&region.disc->centre, 1});
    for (const Polygon& polygon : region.polygons) marks.add(polygon.front());
  }
  return marks;
}

Landmarks landmarks_of(const Shapes& shapes, const MapInfo& map) {
  Landmarks marks{map};
  for (const Shapes::Line& line : shapes.lines) marks.add(shapes.vertices_of(line));
  for (const Region& area : shapes.areas) {
    for (const Polygon& polygon : area.polygons)
      marks.add(polygon.front(), inverse_of(map.transform));
  }
  return marks;
}

std::optional<Vertex> in_common(const Ring& first, Ring other, double slack) {
  const auto order = [](const Vertex& v) { return std::pair(v.x, v.y); };
  std::ranges::sort(other, {}, order);
  for (const Vertex v : first) {
    // One search for each x, as the shapes of a grid share few.
    auto at = std::ranges::lower_bound(other, v.x - slack, {}, &Vertex::x);
    while (at != other.end() && at->x <= v.x + slack) {
      const double x = at->x;
      at = std::ranges::lower_bound(at, other.end(), std::pair(x, v.y - slack), {}, order);
      if (at != other.end() && at->x == x && at->y <= v.y + slack) return v;
      at = std::ranges::upper_bound(at, other.end(), x, {}, &Vertex::x);
    }
  }
  return std::nullopt;
}

Result<> check(std::string_view what, const Landmarks& first, const Landmarks& other) {
  // On a map without a CRS, no shape moves.
  if (first.map.crs_wkt.empty() || other.map.crs_wkt.empty()) return {};
  const Geotransform& t = other.map.transform;
  const double cell = std::hypot(t[1], t[4]);
  const auto shared = in_common(first.vertices, other.vertices, rounding_cells * cell);
  if (!shared) return {};
  TRY_ASSIGN(const auto moved, check_and_reproject({first.map.crs_wkt, {{.disc = Disc{*shared}}}},
                                                   other.map, Flawed::kept));
  if (const auto& point = moved.front().disc;
      point && std::hypot(point->centre.x - shared->x, point->centre.y - shared->y) <=
                   same_place_cells * cell)
    return {};
  return check_same_place(what, /*crs=*/"", first.map.crs_wkt, other.map.crs_wkt);
}

}  // namespace

Result<> check_earlier_crs(const PlacedChanges& first, const MapInfo& first_map,
                           const PlacedChanges& other, const MapInfo& other_map) {
  TRY(check("edits", landmarks_of(first.edits, first_map), landmarks_of(other.edits, other_map)));
  return check("barriers", landmarks_of(first.barriers, first_map),
               landmarks_of(other.barriers, other_map));
}

Result<> check_earlier_crs(const std::vector<Region>& first, const MapInfo& first_map,
                           const std::vector<Region>& other, const MapInfo& other_map) {
  return check("regions", landmarks_of(first, first_map), landmarks_of(other, other_map));
}

}  // namespace patchcensus
