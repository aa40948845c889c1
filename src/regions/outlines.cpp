#include "regions/outlines.h"

#include "base/seal_in_place.h"
#include "regions/discs.h"
#include "regions/geojson.h"

namespace patchcensus {
namespace {

constexpr FormatTag outlines_tag = "PCout003";
constexpr size_t all_corners = 1'000'000;  // For the discs of one job.

}  // namespace

std::string encode_outlines(const RegionSet& set, const MapInfo& map) {
  constexpr size_t bytes_around_the_set = 128;
  const std::string encoded = encode(set);
  Writer out;
  out.reserve(encoded.size() + bytes_around_the_set);
  out.raw(outlines_tag);
  out.fixed(map.transform);
  out.text(encoded);
  return seal_in_place(out.take());
}

Result<std::string> outlines_as_geojson(std::string_view sealed) {
  TRY_ASSIGN(const std::string_view body, unseal(outlines_tag, sealed));
  Reader in(body);
  const auto transform = in.fixed<Geotransform>();
  TRY_ASSIGN(const RegionSet set, decode_region_set(in.text(), {0, 0, 1, 1}));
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
