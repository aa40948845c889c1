#include "control/admission/earlier_shapes.h"

#include <numbers>

#include "raster/crs/period.h"
#include "raster/crs/shared_plane.h"
#include "raster/sandboxed/placing.h"
#include "raster/vector/place_changes.h"

namespace patchcensus {
namespace {

constexpr double shortest_half_turn_m = 2e6;  // At a latitude of 84 degrees.
constexpr double rounding_cells = 1e-6;

// On a map of no more, a polygon from another CRS can become a rectangle for each run of cells.
constexpr double most_cells_placed_singly = 256;

double apart(Vertex a, Vertex b) {
  return std::hypot(a.x - b.x, a.y - b.y);
}

// Pieces stray from their edge by a hundredth of a cell at most (regions/project.cpp).
bool are_even_pieces(Vertex a, Vertex middle, Vertex b) {
  return apart(middle, {(a.x + b.x) / 2, (a.y + b.y) / 2}) < std::min(0.05, apart(a, b) / 100);
}

// Here and below, vertices are in cells.
bool may_be_pieces_of_a_long_edge(std::span<const Vertex> line, bool may_be_cut, const Box& map,
                                  double cell_m) {
  double length_cells = 0;
  for (size_t i = 2; i < line.size(); ++i) {
    if (!are_even_pieces(line[i - 2], line[i - 1], line[i])) continue;
    if (may_be_cut && !map.contains(box_around({line[i - 2], line[i]}))) return true;
    length_cells += apart(line[i - 1], line[i]);
  }
  return length_cells * cell_m > shortest_half_turn_m;
}

// Near a pole, a long edge is short, but its pieces go over half way round the pole.
bool go_round(std::span<const Ring> lines, Vertex pole) {
  const auto bearing = [&](Vertex v) { return std::atan2(v.y - pole.y, v.x - pole.x); };
  double angle = 0;
  for (const Ring& line : lines) {
    for (size_t i = 2; i < line.size(); ++i) {
      if (!are_even_pieces(line[i - 2], line[i - 1], line[i])) continue;
      const double step = bearing(line[i]) - bearing(line[i - 1]);
      angle += std::abs(std::remainder(step, 2 * std::numbers::pi));
    }
  }
  return angle > std::numbers::pi;
}

// Those that the map's CRS has a place for.
Result<Ring> poles_of(const MapInfo& map) {
  const auto moved = check_and_reproject(
      {"EPSG:4326", {{.disc = Disc{{0, 90}}}, {.disc = Disc{{0, -90}}}}}, map, Flawed::kept);
  if (!moved && moved.error().problem != Problem::bad_input) return fail(moved.error());
  Ring poles;
  for (const Region& pole : moved.value_or(std::vector<Region>())) {
    if (pole.disc && has_place(pole.disc->centre)) poles.push_back(pole.disc->centre);
  }
  transform_ring(inverse_of(map.transform), poles);
  return poles;
}

// A polygon is cut only if it reaches far beyond the map.
bool may_have_been_cut(const Ring& ring, const Box& map) {
  const auto is_at = [](double at, double low, double high) {
    return std::min(std::abs(at - low), std::abs(at - high)) < rounding_cells;
  };
  const auto is_within_a_cell = [](double at) {
    return std::abs(at - std::round(at)) > rounding_cells;
  };
  const bool may_be_a_run = map.width() * map.height() <= most_cells_placed_singly &&
                            std::abs(box_around(ring).height() - 1) < rounding_cells;
  bool fills_the_map = true;
  for (const Vertex v : ring) {
    const bool is_at_a_side = is_at(v.x, map.min.x, map.max.x);
    const bool is_at_an_end = is_at(v.y, map.min.y, map.max.y);
    if ((is_at_a_side && is_within_a_cell(v.y)) || (is_at_an_end && is_within_a_cell(v.x)))
      return true;
    if (may_be_a_run && (is_at_a_side || is_at_an_end)) return true;
    fills_the_map &= is_at_a_side && is_at_an_end;
  }
  return fills_the_map;
}

Result<> check(const Shapes& shapes, const MapInfo& map, const Plane& plane) {
  if (shapes.empty()) return {};
  TRY(check_any_on_the_map(shapes, map));
  if (map.crs_wkt.empty()) return {};
  const Box whole = box_of(map.rect());
  const double cell_m =
      plane.is_lon_lat() ? plane.metres_per_unit * std::abs(map.transform[1]) : map.cell.width_m;
  TRY_ASSIGN(const Ring poles, plane.period > 0 ? Ring() : poles_of(map));
  const auto go_round_a_pole = [&](std::span<const Ring> lines) {
    return std::ranges::any_of(poles, std::bind_front(go_round, lines));
  };
  bool has_long_edge = false;
  bool may_have_one = false;
  for (const Shapes::Line& each : shapes.lines) {
    const auto in_cells = shapes.vertices_of(each);
    const bool may_be_cut = !whole.contains(box_around({in_cells.front(), in_cells.back()}));
    may_have_one |= may_be_pieces_of_a_long_edge(in_cells, may_be_cut, whole, cell_m);
    Ring line(in_cells.begin(), in_cells.end());
    may_have_one |= go_round_a_pole({&line, 1});
    transform_ring(map.transform, line);
    has_long_edge |= plane.has_edge_in_doubt(line);
  }
  for (const Region& area : shapes.areas) {
    std::vector<Ring> rings;
    for (const Polygon& polygon : area.polygons) {
      for (Ring ring : polygon) {
        has_long_edge |= plane.has_edge_in_doubt(ring);
        transform_ring(inverse_of(map.transform), ring);
        may_have_one |= may_have_been_cut(ring, whole) ||
                        may_be_pieces_of_a_long_edge(ring, /*may_be_cut=*/false, whole, cell_m);
        rings.push_back(std::move(ring));
      }
    }
    may_have_one |= go_round_a_pole(rings);
  }
  if (has_long_edge) return fail(Problem::bad_input, "One of the regions {}", about_edge_in_doubt);
  if (!may_have_one) return {};
  return fail(Problem::bad_input,
              "As it placed the regions, they no longer show whether an edge went the long way "
              "round the Earth; submit the job again.");
}

}  // namespace

Result<> check_earlier_shapes(const PlacedChanges& changes, const MapInfo& map) {
  if (changes.edits.empty() && changes.barriers.empty()) return {};
  std::optional<Plane> plane = shared_plane("", map.crs_wkt);
  if (!plane) {
    TRY_ASSIGN(plane.emplace().period, period_by_proj(map.crs_wkt));
  }
  TRY(check(changes.edits, map, *plane).map_error(std::bind_front(about_shapes, ShapeUse::edits)));
  return check(changes.barriers, map, *plane)
      .map_error(std::bind_front(about_shapes, ShapeUse::barriers));
}

}  // namespace patchcensus
