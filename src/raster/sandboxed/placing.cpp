#include "raster/sandboxed/placing.h"

#include "grid/grid_bytes.h"
#include "net/sha256.h"
#include "raster/sandboxed/operations.h"
#include "raster/vector/check_polygons.h"
#include "raster/vector/region_geometry.h"
#include "sandbox/sandbox.h"

namespace patchcensus {
namespace {

// Reprojecting may triple the vertices and add eight million (regions/project.cpp), and works on
// copies of them.
constexpr uint64_t most_added_bytes = 512 << 20;
constexpr uint64_t copies_in_reply = 4;
constexpr uint64_t copies_in_memory = 2 * copies_in_reply;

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
    if (region.disc) {
      region.disc->centre = in.fixed<Vertex>();
      region.disc->turn = in.fixed<double>();
    }
    for (size_t left = in.count(); left > 0 && in.ok(); --left) {
      region.polygons.push_back(read_polygon(in));
    }
  }
}

std::string request_to_place(const RegionLayer& layer, MapInfo map, double checking_seconds,
                             double placing_seconds) {
  Writer out = request_for(Operation::check_and_reproject);
  out.fixed(checking_seconds);
  out.fixed(placing_seconds);
  map.legend.clear();
  map.warnings.clear();
  write_map_info(out, map);
  out.text(layer.crs);
  out.number(layer.regions.size());
  for (const Region& region : layer.regions) {
    out.text(region.name);
    out.number(region.disc ? 1 : 0);
  }
  write_places(out, layer.regions);
  return out.take();
}

Result<std::vector<Region>> place_here(RegionLayer layer, const MapInfo& map,
                                       double checking_seconds, double placing_seconds,
                                       const Reserve& reserve_extra) {
  TRY(check_polygons(layer.regions, TimeLimit(checking_seconds)));
  return reproject(std::move(layer), map, TimeLimit(placing_seconds), in_steps(reserve_extra));
}

}  // namespace

Result<std::vector<Region>> check_and_reproject(RegionLayer layer, const MapInfo& map,
                                                double checking_seconds, double placing_seconds,
                                                const Reserve& reserve_extra) {
  if (!uses_sandboxes()) {
    return place_here(std::move(layer), map, checking_seconds, placing_seconds, reserve_extra);
  }
  // The two steps keep to their own limits where they can, and then name the region at fault.
  const std::chrono::duration<double> seconds(2 * (checking_seconds + placing_seconds));
  const uint64_t bytes = memory_bytes_of(layer.regions);
  const SandboxTerms terms{.subject = "regions on " + sha256_of(map.crs_wkt),
                           .activity = "Placing the regions on the map",
                           .advice = "check their CRS and the map's, or give fewer at a time",
                           .processor_time = std::chrono::duration_cast<Duration>(seconds),
                           .memory_bytes = 2 * most_added_bytes + copies_in_memory * bytes,
                           .reserve_extra = reserve_extra};
  std::string request = request_to_place(layer, map, checking_seconds, placing_seconds);
  for (Region& region : layer.regions) region.polygons = std::vector<Polygon>();
  TRY_ASSIGN(const std::string reply, call_sandbox(terms, std::exchange(request, {}),
                                                   most_added_bytes + copies_in_reply * bytes));
  Reader in(reply);
  read_places(in, layer.regions);
  if (!in.finished()) return malformed_reply(terms);
  return std::move(layer.regions);
}

Result<std::string> answer_about_regions(Reader& in) {
  const auto checking_seconds = in.fixed<double>();
  const auto placing_seconds = in.fixed<double>();
  const MapInfo map = read_map_info(in);
  RegionLayer layer{std::string(in.text()), std::vector<Region>(in.count())};
  for (Region& region : layer.regions) {
    region.name = in.text();
    if (in.number() == 1) region.disc = Disc();
  }
  read_places(in, layer.regions);
  if (!in.finished()) return fail(Problem::bad_input, "The regions are malformed; check them.");
  TRY_ASSIGN(const auto regions,
             place_here(std::move(layer), map, checking_seconds, placing_seconds, reserve_in_node));
  Writer out;
  write_places(out, regions);
  return out.take();
}

}  // namespace patchcensus
