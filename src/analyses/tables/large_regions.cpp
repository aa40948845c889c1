#include "analyses/tables/large_regions.h"

#include "grid/grid_bytes.h"
#include "index/map_index.h"
#include "net/sha256.h"

namespace patchcensus::tables {

std::vector<std::span<const PlacedPolygon>> regions_with_polygons(const RegionSet& set) {
  std::vector<std::span<const PlacedPolygon>> regions;
  const std::vector<PlacedPolygon>& all = set.placed_polygons();
  for (auto begin = all.begin(); begin != all.end();) {
    const auto end =
        std::ranges::upper_bound(begin, all.end(), begin->region, {}, &PlacedPolygon::region);
    const std::span own(std::exchange(begin, end), end);
    if (own.front().polygon) regions.emplace_back(own);
  }
  return regions;
}

bool is_large_region(std::span<const PlacedPolygon> polygons, std::span<const Grouping> groupings) {
  uint64_t cells = 0;
  for (const PlacedPolygon& each : polygons) cells += each.box.cell_count();
  return cells >= pack_side * pack_side &&
         std::ranges::all_of(groupings, [&](const Grouping& each) {
           return !each.merges() || is_worth_merging(each.size(), cells);
         });
}

// Users choose the shapes, so the hash must be one whose collisions nobody can find.
std::string outline_of(const RegionSet& set, std::span<const PlacedPolygon> polygons) {
  Writer out;
  for (const PlacedPolygon& each : polygons) {
    write(out, each.box);
    out.number(set.polygon_of(each).size());
    for (const Ring& ring : set.polygon_of(each))
      out.text({reinterpret_cast<const char*>(ring.data()), std::span(ring).size_bytes()});
  }
  return sha256_of(out.take());
}

}  // namespace patchcensus::tables
