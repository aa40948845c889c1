#include "raster/vector/place_changes.h"

#include "edits/move_lines.h"
#include "grid/grid_bytes.h"
#include "net/sha256.h"
#include "raster/crs/crs_pair.h"
#include "raster/crs/shared_plane.h"
#include "raster/sandboxed/operations.h"
#include "raster/vector/check_polygons.h"
#include "raster/vector/region_geometry.h"
#include "regions/bare_points.h"
#include "sandbox/sandbox.h"

namespace patchcensus {
namespace {

// A sandbox's limits. Placing takes about a microsecond for each vertex.
constexpr double least_seconds = 30;
constexpr double seconds_per_byte = 1e-6;
constexpr uint64_t most_added_bytes = 1 << 30;
constexpr uint64_t copies_in_reply = 3;
constexpr uint64_t copies_in_memory = 12;

// GeoJSON that names no CRS is in degrees by definition, whatever its author meant.
Result<> check_degrees(const Ring& vertices, const Plane& plane) {
  const Box earth{{-1.5 * plane.period, -1.1 * plane.pole_y},
                  {1.5 * plane.period, 1.1 * plane.pole_y}};
  if (!plane.is_lon_lat() || earth.contains(box_around(vertices))) return {};
  return fail(Problem::bad_input,
              "The regions should be in longitude and latitude, but their coordinates are too "
              "large; give the file its true CRS.");
}

Result<> check_edges(const Shapes& shapes, const Plane& plane) {
  for (const Shapes::Line& line : shapes.lines) {
    if (!plane.has_edge_in_doubt(shapes.vertices_of(line))) continue;
    const Vertex& start = shapes.vertices[line.first];
    return fail(Problem::bad_input, "Among the regions, the line from {},{} {}", start.x, start.y,
                about_edge_in_doubt);
  }
  return {};
}

tl::unexpected<Error> none_on_the_map() {
  return fail(Problem::bad_input, "None of the regions lies on the map; check their CRS.");
}

// A segment misses a box that its own box meets only if all four corners lie to one side of it.
bool touches(std::span<const Vertex> line, const Box& box) {
  const Ring corners = box.outline();
  return line.end() != std::ranges::adjacent_find(line, [&](Vertex a, Vertex b) {
           Box own{a, a};
           own.add({b, b});
           const auto has_corner_on = [&](int side) {
             return std::ranges::any_of(corners, [&](Vertex v) {
               return side * ((b.x - a.x) * (v.y - a.y) - (b.y - a.y) * (v.x - a.x)) >= 0;
             });
           };
           return own.meets(box) && has_corner_on(1) && has_corner_on(-1);
         });
}

// Requires: the lines are in cells.
bool any_line_meets(const Shapes& shapes, const MapInfo& map) {
  constexpr Vertex rounding{1e-6, 1e-6};
  return std::ranges::any_of(shapes.lines, [&](const Shapes::Line& line) {
    const Vertex reach =
        reach_in_cells(shapes.pens[line.pen].width_m, map, 0, static_cast<double>(map.shape.rows));
    return touches(shapes.vertices_of(line), grown(grown(box_of(map.rect()), reach), rounding));
  });
}

bool any_meets(const std::vector<Region>& areas, const MapInfo& map) {
  Ring outline = box_of(map.rect()).outline();
  transform_ring(map.transform, outline);
  const auto meets = [whole = box_around(outline)](const Polygon& polygon) {
    const auto touches_it = [&](const Ring& ring) { return touches(ring, whole); };
    return std::ranges::any_of(polygon, touches_it) || contains(polygon, whole.centre());
  };
  return std::ranges::any_of(
      areas, [&](const Region& area) { return std::ranges::any_of(area.polygons, meets); });
}

// `shared` is the map's plane, if all shapes are known to be valid and in its CRS. GDAL is then not
// needed.
Result<CrsPair> way_onto(const MapInfo& map, const std::string& crs,
                         const std::optional<Plane>& shared) {
  return shared ? CrsPair{*shared, *shared} : way_between(crs, map.crs_wkt);
}

std::optional<Plane> plane_shared_by(GivenChanges& given, const MapInfo& map) {
  std::optional<Plane> plane;
  for (const ShapeUse use : all_shape_uses) {
    if (given.of(use).empty() || !given.overlays.empty()) continue;
    plane = shared_plane(given.of(use).crs, map.crs_wkt);
    if (!plane || !are_surely_valid(given.of(use).areas)) return std::nullopt;
  }
  return plane;
}

// Adds up what several steps reserve, one after another.
struct Growth {
  Reserve reserve;
  uint64_t bytes = 0;

  Reserve next_step() {
    return [this, before = bytes](uint64_t more) { return reserve(bytes = before + more); };
  }
};

Result<Shapes> place(Shapes shapes, const MapInfo& map, const std::optional<Plane>& shared,
                     Growth& growth) {
  if (shapes.empty()) return shapes;
  if (shared) {
    TRY_ASSIGN(shapes.areas, place_as_drawn({shapes.crs, std::move(shapes.areas)}, *shared, map,
                                            growth.next_step()));
    TRY(check_flaws(shapes.areas, Flawed::refused));
  } else if (!shapes.areas.empty()) {
    TRY(check_polygons(shapes.areas));
    TRY_ASSIGN(shapes.areas,
               reproject({shapes.crs, std::move(shapes.areas)}, map, {}, growth.next_step()));
  }
  if (!shapes.lines.empty()) {
    TRY_ASSIGN(const CrsPair way, way_onto(map, shapes.crs, shared));
    TRY(check_degrees(shapes.vertices, way.drawn));
    TRY(check_edges(shapes, way.drawn));
    TRY(move_lines(shapes, way.to_map, way.map, map, growth.next_step()));
  }
  shapes.crs.clear();
  TRY(check_any_on_the_map(shapes, map));
  return shapes;
}

Result<Shapes> place_points(Shapes shapes, const MapInfo& map, const std::optional<Plane>& shared) {
  if (shapes.empty()) return shapes;
  if (shapes.crs.empty()) TRY(check_are_no_degrees(box_around(shapes.points), map));
  TRY_ASSIGN(const CrsPair way, way_onto(map, std::exchange(shapes.crs, {}), shared));
  TRY(check_degrees(shapes.points, way.drawn));
  if (way.to_map) way.to_map(shapes.points);
  bool is_any_on_the_map = false;
  for (Vertex& point : shapes.points) {
    const Vertex moved = std::exchange(point, {-1, -1});
    for (const int turns : {-1, 1, 0}) {
      const auto [x, y] =
          transformed(inverse_of(map.transform), moved.x + turns * way.map.period, moved.y);
      const Vertex cell{std::floor(x + sampling_nudge_cells), std::floor(y + sampling_nudge_cells)};
      if (!box_of(map.rect()).contains({cell, {cell.x + 1, cell.y + 1}})) continue;
      point = cell;
      is_any_on_the_map = true;
    }
  }
  if (is_any_on_the_map) return shapes;
  return none_on_the_map();
}

// A polygon touches the cells whose centres it holds, and those that its rings touch.
Shapes as_barriers(Shapes shapes, double width_m) {
  if (shapes.empty()) return shapes;
  shapes.pens = {{.width_m = width_m}, {}};
  for (const Region& area : shapes.areas) {
    for (const Polygon& polygon : area.polygons) {
      for (const Ring& ring : polygon) shapes.add_line(1, ring);
    }
  }
  return shapes;
}

Result<Sampling> sample(MapInfo mask, const MapInfo& map) {
  // Files without a geotransform match cell for cell, also where --cell-size has sized the map's.
  const double side = map.transform[1];
  if (mask.crs_wkt.empty() && map.crs_wkt.empty() && mask.shape == map.shape &&
      mask.transform == Geotransform{0, 1, 0, 0, 0, 1} &&
      map.transform == Geotransform{0, side, 0, 0, 0, -side}) {
    mask.transform = map.transform;
  }
  const auto way = way_between(map.crs_wkt, mask.crs_wkt);
  if (!way) {
    return fail(Problem::bad_input, "No way leads from the map's CRS to the mask's; check both.");
  }
  return Sampling::between(map, mask, way->to_map, way->map);
}

Result<PlacedChanges> place_here(GivenChanges given, const MapInfo& map,
                                 const Reserve& reserve_extra,
                                 const std::optional<Plane>& shared = {}) {
  std::optional<ErrorTrap> for_points_without_a_place;
  if (!shared) {
    TRY(load_gdal());
    for_points_without_a_place.emplace();
  }
  PlacedChanges placed;
  Growth growth{in_steps(reserve_extra)};
  TRY_ASSIGN(placed.edits, place(std::move(given.edits), map, shared, growth)
                               .map_error(std::bind_front(about_shapes, ShapeUse::edits)));
  TRY_ASSIGN(placed.barriers, place(as_barriers(std::move(given.barriers), given.barrier_width_m),
                                    map, shared, growth)
                                  .map_error(std::bind_front(about_shapes, ShapeUse::barriers)));
  TRY_ASSIGN(placed.at, place_points(std::move(given.at), map, shared)
                            .map_error(std::bind_front(about_shapes, ShapeUse::at)));
  for (const MapInfo& other : given.overlays) {
    TRY_ASSIGN(placed.overlays.emplace_back(), sample(other, map));
  }
  return placed;
}

}  // namespace

Result<> check_any_on_the_map(const Shapes& placed, const MapInfo& map) {
  if (any_line_meets(placed, map) || any_meets(placed.areas, map)) return {};
  return none_on_the_map();
}

Result<CrsPair> way_between(const std::string& from, const std::string& to) {
  if (to.empty()) return CrsPair();
  const ErrorTrap trap;
  const Crs target = crs_from(to);
  const Crs source = from.empty() ? nullptr : crs_from(from);
  if (from.empty() || (source && target && GDAL(OSRIsSame)(source.get(), target.get()) != 0)) {
    const Plane plane = target ? plane_of(target.get()) : Plane();
    return CrsPair{plane, plane};
  }
  if (auto pair = source && target ? crs_pair(source.get(), target.get()) : std::nullopt) {
    return std::move(*pair);
  }
  return fail(Problem::bad_input,
              "The regions cannot be moved from their CRS into the map's ({}); check their CRS.",
              trap.reason());
}

Result<PlacedChanges> place_changes(GivenChanges given, const MapInfo& map,
                                    const Reserve& reserve_extra) {
  const auto shared = plane_shared_by(given, map);
  if (shared || !uses_sandboxes()) return place_here(std::move(given), map, reserve_extra, shared);
  const uint64_t bytes = given.memory_bytes();
  const std::chrono::duration<double> seconds(least_seconds +
                                              seconds_per_byte * static_cast<double>(bytes));
  std::string all_crs =
      fmt::format("{}\n{}\n{}\n{}", map.crs_wkt, given.at.crs, given.edits.crs, given.barriers.crs);
  for (const MapInfo& other : given.overlays) all_crs += '\n' + other.crs_wkt;
  const SandboxTerms terms{.subject = "changes in " + sha256_of(all_crs),
                           .activity = "Placing the edits, barriers or mask on the map",
                           .advice = "check their CRS and the map's, or give fewer at a time",
                           .processor_time = std::chrono::duration_cast<Duration>(seconds),
                           .memory_bytes = most_added_bytes + copies_in_memory * bytes,
                           .reserve_extra = reserve_extra};
  Writer out = request_for(Operation::place_changes);
  write_map_info(out, map);
  for (const ShapeUse use : all_shape_uses) write_shapes(out, std::exchange(given.of(use), {}));
  out.fixed(given.barrier_width_m);
  for (const MapInfo& other : given.overlays) write_map_info(out, other);
  TRY_ASSIGN(const std::string reply,
             call_sandbox(terms, out.take(), most_added_bytes + copies_in_reply * bytes));
  auto placed = decode_changes(reply);
  if (!placed || placed->overlays.size() < given.overlays.size()) return malformed_reply(terms);
  return placed;
}

Result<std::string> answer_about_changes(Reader& in) {
  const MapInfo map = read_map_info(in);
  GivenChanges given{read_shapes(in), read_shapes(in), read_shapes(in), in.fixed<double>()};
  while (in.ok() && !in.at_end()) given.overlays.push_back(read_map_info(in));
  if (!in.finished()) return fail(Problem::bad_input, "The shapes are malformed; check them.");
  TRY_ASSIGN(const PlacedChanges placed, place_here(std::move(given), map, reserve_in_node));
  return encode(placed);
}

}  // namespace patchcensus
