#include "raster/sandboxed/placing.h"

#include "base/valid_text.h"
#include "grid/grid_bytes.h"
#include "net/sha256.h"
#include "raster/crs/shared_plane.h"
#include "raster/sandboxed/operations.h"
#include "raster/vector/check_polygons.h"
#include "raster/vector/region_geometry.h"
#include "regions/bare_points.h"
#include "regions/box.h"
#include "sandbox/sandbox.h"

namespace patchcensus {
namespace {

// Reprojecting may triple the vertices and add 24 million (regions/project.cpp), and works on
// copies of them.
constexpr uint64_t most_added_bytes = 512 << 20;
constexpr uint64_t copies_in_reply = 4;
constexpr uint64_t copies_in_memory = 2 * copies_in_reply;

// The processor time for one job's polygons. Checking takes about 0.2 s for a million vertices.
// Placing the world's countries on a 250 m map in Goode's interrupted projection took 7 s.
constexpr double checking_seconds = 3;
constexpr double placing_seconds = 12;

double seconds_for_size(const RegionLayer& layer) {
  constexpr double seconds_per_vertex = 5e-6;
  return seconds_per_vertex * static_cast<double>(count_vertices(layer.regions));
}

void write_polygon(Writer& out, const Polygon& polygon) {
  out.number(polygon.size());
  for (const Ring& ring : polygon) {
    out.number(ring.size());
    out.raw({reinterpret_cast<const char*>(ring.data()), ring.size() * sizeof(Vertex)});
  }
}

Polygon read_polygon(Reader& in) {
  Polygon polygon;
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    const std::string_view bytes = in.raw(in.count() * sizeof(Vertex));
    if (!in.require(!bytes.empty())) break;
    Ring& ring = polygon.emplace_back(bytes.size() / sizeof(Vertex));
    std::memcpy(static_cast<void*>(ring.data()), bytes.data(), bytes.size());
  }
  in.require(!polygon.empty());
  return polygon;
}

// Only where they lie, so a reply cannot rename a region or make a point of it.
void write_places(Writer& out, const std::vector<Region>& regions) {
  out.reserve(out.size() + memory_bytes_of(regions));
  for (const Region& region : regions) {
    out.number(region.goes_the_long_way ? 1 : 0);
    out.number(region.is_partly_off_the_map ? 1 : 0);
    out.text(region.flaw);
    if (region.disc) {
      out.fixed(region.disc->centre);
      out.fixed(region.disc->turn);
    }
    out.number(region.polygons.size());
    for (const Polygon& polygon : region.polygons) write_polygon(out, polygon);
  }
}

void read_places(Reader& in, std::vector<Region>& regions) {
  for (Region& region : regions) {
    region.goes_the_long_way = in.number_up_to(1) == 1;
    region.is_partly_off_the_map = in.number_up_to(1) == 1;
    if (const std::string flaw(in.text()); !flaw.empty()) mark_as_flawed(region, valid_text(flaw));
    if (region.disc) {
      region.disc->centre = in.fixed<Vertex>();
      region.disc->turn = in.fixed<double>();
    }
    for (size_t left = in.count(); left > 0 && in.ok(); --left) {
      region.polygons.push_back(read_polygon(in));
    }
  }
}

std::string request_to_place(const RegionLayer& layer, MapInfo map, bool is_traced) {
  Writer out = request_for(Operation::check_and_reproject);
  map.legend.clear();
  map.warnings.clear();
  write_map_info(out, map);
  out.number(is_traced ? 1 : 0);
  out.text(layer.crs);
  out.number(layer.regions.size());
  for (const Region& region : layer.regions) {
    out.text(region.name);
    out.number(region.disc ? 1 : 0);
  }
  write_places(out, layer.regions);
  return out.take();
}

Result<> check_are_no_degrees(const RegionLayer& layer, const MapInfo& map) {
  Box points;
  for (const Region& region : layer.regions) {
    if (region.disc) points.add({region.disc->centre, region.disc->centre});
  }
  return layer.crs.empty() ? check_are_no_degrees(points, map) : Result<>();
}

// Regions that are not valid stay, with their flaws.
Result<std::vector<Region>> mark_and_reproject(RegionLayer layer, const MapInfo& map,
                                               const Reserve& reserve_extra, bool is_traced) {
  if (!uses_sandboxes()) {
    if (!is_traced) TRY(check_polygons(layer.regions, {}, Flawed::kept));
    return Reprojector()(std::move(layer), map, {}, in_steps(reserve_extra));
  }
  const auto plane = shared_plane(layer.crs, map.crs_wkt);
  if (plane && (is_traced || are_surely_valid(layer.regions))) {
    return place_as_drawn(std::move(layer), *plane, map, in_steps(reserve_extra));
  }
  // The two steps keep to their own limits where they can, and then name the region at fault.
  const std::chrono::duration<double> seconds(
      2 * (checking_seconds + placing_seconds + 2 * seconds_for_size(layer)));
  const uint64_t bytes = memory_bytes_of(layer.regions);
  const SandboxTerms terms{.subject = "regions on " + sha256_of(map.crs_wkt),
                           .activity = "Placing the regions on the map",
                           .advice = "check their CRS and the map's, or give fewer at a time",
                           .processor_time = std::chrono::duration_cast<Duration>(seconds),
                           .memory_bytes = 2 * most_added_bytes + copies_in_memory * bytes,
                           .reserve_extra = reserve_extra,
                           .wants_spares = true};
  std::string request = request_to_place(layer, map, is_traced);
  for (Region& region : layer.regions) region.polygons = std::vector<Polygon>();
  TRY_ASSIGN(const std::string reply, call_sandbox(terms, std::exchange(request, {}),
                                                   most_added_bytes + copies_in_reply * bytes));
  Reader in(reply);
  read_places(in, layer.regions);
  if (!in.finished()) return malformed_reply(terms);
  return std::move(layer.regions);
}

}  // namespace

Result<std::vector<Region>> check_and_reproject(RegionLayer layer, const MapInfo& map,
                                                Flawed flawed, const Reserve& reserve_extra,
                                                bool is_traced) {
  TRY(check_are_no_degrees(layer, map));
  TRY_ASSIGN(auto regions, mark_and_reproject(std::move(layer), map, reserve_extra, is_traced));
  TRY(check_flaws(regions, flawed));
  return regions;
}

Result<std::string> answer_about_regions(Reader& in) {
  const MapInfo map = read_map_info(in);
  const bool is_traced = in.number() == 1;
  RegionLayer layer{std::string(in.text()), std::vector<Region>(in.count())};
  for (Region& region : layer.regions) {
    region.name = in.text();
    if (in.number() == 1) region.disc = Disc();
  }
  read_places(in, layer.regions);
  if (!in.finished()) return fail(Problem::bad_input, "The regions are malformed; check them.");
  const double more_seconds = seconds_for_size(layer);
  if (!is_traced)
    TRY(check_polygons(layer.regions, TimeLimit(checking_seconds + more_seconds), Flawed::kept));
  static Reprojector reprojector;
  TRY_ASSIGN(const auto regions,
             reprojector(std::move(layer), map, TimeLimit(placing_seconds + more_seconds),
                         in_steps(reserve_in_node)));
  Writer out;
  write_places(out, regions);
  return out.take();
}

}  // namespace patchcensus
