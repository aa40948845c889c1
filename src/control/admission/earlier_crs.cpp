#include "control/admission/earlier_crs.h"

#include "raster/crs/same_crs.h"
#include "raster/sandboxed/placing.h"

namespace patchcensus {
namespace {

constexpr double rounding_cells = 1e-6;
constexpr double same_place_cells = 1e-3;
constexpr size_t most_moved_vertices = 1000;
constexpr Geotransform in_cells{0, 1, 0, 0, 0, 1};

// A few vertices of each shape, in the map's coordinates.
struct Landmarks {
  const MapInfo& map;
  Ring vertices;

  void add(std::span<const Vertex> line, const Geotransform& to_cells = in_cells) {
    for (const Vertex v : line.first(std::min<size_t>(line.size(), 4))) {
      const auto [col, row] = transformed(to_cells, v.x, v.y);
      const auto [x, y] = transformed(map.transform, col, row);
      vertices.push_back({x, y});
    }
  }
};

// By the shape's name. Two different shapes may share coordinates, as in two zones of UTM.
using LandmarksByName = std::map<std::string_view, Landmarks>;

LandmarksByName landmarks_of(const std::vector<Region>& regions, const MapInfo& map,
                             const Geotransform& to_cells = in_cells) {
  LandmarksByName all;
  for (const Region& region : regions) {
    Landmarks& marks = all.try_emplace(region.name, Landmarks{map}).first->second;
    if (region.disc) marks.add({&region.disc->centre, 1});
    for (const Polygon& polygon : region.polygons) marks.add(polygon.front(), to_cells);
  }
  std::erase_if(all, [](const auto& each) { return each.second.vertices.empty(); });
  return all;
}

Landmarks landmarks_of_lines(const Shapes& shapes, const MapInfo& map) {
  Landmarks marks{map};
  for (const Shapes::Line& line : shapes.lines) marks.add(shapes.vertices_of(line));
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

double cell_of(const MapInfo& map) {
  return std::hypot(map.transform[1], map.transform[4]);
}

// Whether any of those vertices on the map `from` is the same place as one of `targets`.
Result<bool> lands_on(std::span<const Vertex> vertices, const MapInfo& from, Landmarks targets) {
  RegionLayer points{from.crs_wkt};
  for (const Vertex v : vertices.first(std::min(vertices.size(), most_moved_vertices)))
    points.regions.push_back({.name = std::to_string(points.regions.size()), .disc = Disc{v}});
  if (points.regions.empty()) return false;
  TRY_ASSIGN(const auto moved, check_and_reproject(points, targets.map, Flawed::kept));
  Ring landed;
  for (const Region& point : moved) {
    if (point.disc) landed.push_back(point.disc->centre);
  }
  return in_common(landed, std::move(targets.vertices), same_place_cells * cell_of(targets.map))
      .has_value();
}

// Shapes with a CRS can look the same, such as those that were cut at both maps' edges.
Result<> fail_unless_in_one_crs(std::string_view what, const MapInfo& first, const MapInfo& other) {
  TRY_ASSIGN(const bool share_a_crs, is_same_crs(first.crs_wkt, other.crs_wkt));
  if (share_a_crs) return {};
  return fail(Problem::bad_input,
              "The maps differ in their CRS, and nothing shows whether its {} had one; submit it "
              "again.",
              what);
}

Result<> check(std::string_view what, const LandmarksByName& first, const LandmarksByName& other) {
  for (const auto& [name, ours] : first) {
    if (!other.contains(name)) continue;
    const auto& [map, theirs] = other.at(name);
    const auto shared = in_common(ours.vertices, theirs, rounding_cells * cell_of(map));
    if (!shared) continue;
    TRY_ASSIGN(const bool stays, lands_on({&*shared, 1}, ours.map, {map, {*shared}}));
    return stays ? Result<>() : fail_unless_in_one_crs(what, ours.map, map);
  }
  return {};
}

Result<> check(std::string_view what, const Shapes& first, const MapInfo& first_map,
               const Shapes& other, const MapInfo& other_map) {
  const auto our_areas = landmarks_of(first.areas, first_map, inverse_of(first_map.transform));
  const auto their_areas = landmarks_of(other.areas, other_map, inverse_of(other_map.transform));
  if (!our_areas.empty() || !their_areas.empty()) return check(what, our_areas, their_areas);
  if (first.lines.empty() && other.lines.empty()) return {};

  // Lines that miss a map were dropped from it, so they must show that they have a CRS.
  const Ring ours = landmarks_of_lines(first, first_map).vertices;
  Landmarks targets = landmarks_of_lines(other, other_map);
  // Between two nearly equal CRSs, a vertex lands on itself.
  std::ranges::copy(ours, std::back_inserter(targets.vertices));
  TRY_ASSIGN(const bool mean_one_place, lands_on(ours, first_map, std::move(targets)));
  return mean_one_place ? Result<>() : fail_unless_in_one_crs(what, first_map, other_map);
}

// On a map without a CRS, no shape moves.
bool may_move_shapes(const MapInfo& first, const MapInfo& other) {
  return !first.crs_wkt.empty() && !other.crs_wkt.empty();
}

}  // namespace

Result<> check_earlier_crs(const PlacedChanges& first, const MapInfo& first_map,
                           const PlacedChanges& other, const MapInfo& other_map) {
  if (!may_move_shapes(first_map, other_map)) return {};
  TRY(check("edits", first.edits, first_map, other.edits, other_map));
  return check("barriers", first.barriers, first_map, other.barriers, other_map);
}

Result<> check_earlier_crs(const std::vector<Region>& first, const MapInfo& first_map,
                           const std::vector<Region>& other, const MapInfo& other_map) {
  if (!may_move_shapes(first_map, other_map)) return {};
  return check("regions", landmarks_of(first, first_map), landmarks_of(other, other_map));
}

}  // namespace patchcensus
