#include "regions/region_subset.h"

#include <algorithm>

#include "grid/grid_bytes.h"
#include "regions/box.h"
#include "regions/polygon_bytes.h"

namespace patchcensus {
namespace {

// One bit for each side of the box that the vertex lies beyond.
int sides_passed(Vertex v, const Box& box) {
  return (v.x < box.min.x ? 1 : 0) | (v.x > box.max.x ? 2 : 0) | (v.y < box.min.y ? 4 : 0) |
         (v.y > box.max.y ? 8 : 0);
}

// Empty if the whole ring lies beyond one side.
Ring trimmed(const Ring& ring, const Box& box) {
  Ring kept{ring.front()};
  kept.reserve(ring.size());
  int last_kept = sides_passed(ring[0], box);
  int current = sides_passed(ring[1], box);
  for (size_t i = 1; i + 1 < ring.size(); ++i) {
    const int next = sides_passed(ring[i + 1], box);
    if ((last_kept & current & next) == 0) {
      kept.push_back(ring[i]);
      last_kept = current;
    }
    current = next;
  }
  if (kept.size() == 1) return {};
  kept.push_back(ring.back());
  return kept;
}

Polygon trimmed(const Polygon& polygon, const Box& box) {
  Polygon kept;
  for (const Ring& ring : polygon) {
    if (Ring rest = trimmed(ring, box); !rest.empty()) kept.push_back(std::move(rest));
  }
  return kept;
}

void read_region(Reader& in, PolygonReader& polygons, RegionSet::Contents& subset) {
  const auto number = static_cast<uint32_t>(in.number());
  in.require(number < subset.size && (subset.numbers.empty() || subset.numbers.back() < number));
  subset.numbers.push_back(number);
  Region& region = subset.regions.emplace_back(Region{std::string(in.text())});
  const Rect box = subset.boxes.emplace_back(read_rect(in));
  in.require(!box.empty() && subset.bounds.contains(box));
  region.disc = read_disc(in);
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    PlacedPolygon placed_polygon{read_rect(in), number};
    in.require(!placed_polygon.box.empty() && box.contains(placed_polygon.box));
    if (!region.disc) {
      placed_polygon.polygon = region.polygons.size();
      region.polygons.push_back(polygons.read(in, /*least_vertices=*/3));
    }
    subset.placed_polygons.push_back(placed_polygon);
  }
}

}  // namespace

std::string encode_subset(const RegionSet& set, std::span<const PlacedPolygon> placed_polygons,
                          const Rect& rect) {
  // How many vertices will be left is not known yet. This suits a lead's share of a million.
  constexpr size_t usual_vertices = 1 << 15;
  PolygonWriter polygons(usual_vertices);
  Writer out;
  out.number(set.size());
  write(out, set.bounds());
  while (!placed_polygons.empty()) {
    const uint32_t region = placed_polygons.front().region;
    const std::span own(
        placed_polygons.begin(),
        std::ranges::upper_bound(placed_polygons, region, {}, &PlacedPolygon::region));
    out.number(region);
    out.text(set.name_of(region));
    write(out, set.box_of(region));
    write_disc(out, set.disc_of(region));
    out.number(own.size());
    for (const PlacedPolygon& placed_polygon : own) {
      write(out, placed_polygon.box);
      if (placed_polygon.polygon)
        polygons.write(out, trimmed(set.polygon_of(placed_polygon), box_of(rect)));
    }
    placed_polygons = placed_polygons.subspan(own.size());
  }
  return out.take();
}

Result<RegionSet> decode_subset(std::string_view bytes, const Rect& window) {
  Reader in(bytes);
  RegionSet::Contents subset{.size = in.number_up_to(max_regions), .bounds = read_rect(in)};
  in.require(subset.size > 0 && !subset.bounds.empty() && window.contains(subset.bounds));
  PolygonReader polygons;
  while (!in.at_end()) read_region(in, polygons, subset);
  if (in.finished()) return RegionSet(std::move(subset));
  return fail(Problem::damaged, "is not a well-formed subset of regions");
}

}  // namespace patchcensus
