#include "regions/outlines.h"

#include "regions/discs.h"
#include "regions/geojson.h"

namespace patchcensus {
namespace {

constexpr size_t all_corners = 1'000'000;  // For the discs of one job.

}  // namespace

std::string outlines_as_geojson(const RegionSet& set, const Geotransform& transform) {
  RegionLayer layer{.regions = set.regions()};
  for (Region& region : layer.regions) {
    region.is_merged = false;  // One feature for each.
    if (const auto disc = std::exchange(region.disc, {}); disc && !disc->box.empty()) {
      region.polygons = {
          {rough_outline_of(*disc, std::clamp<size_t>(all_corners / set.size(), 4, 64))}};
    }
  }
  transform_regions(transform, layer.regions);
  return to_geojson(layer, default_region_field);
}

}  // namespace patchcensus
