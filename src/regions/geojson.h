// Regions as the API takes them. It is read without GDAL, which would follow links in it.
#pragma once

#include <nlohmann/json.hpp>

#include "regions/layer.h"

namespace patchcensus {

// Unlike Json, it finds a key among a million in logarithmic time.
using LargeJson = nlohmann::json;

inline constexpr std::string_view lon_lat_crs = "OGC:CRS84";

// A JSON object from a stranger, nested no deeper than it is safe to walk.
[[nodiscard]] Result<LargeJson> parse_large_json(std::string_view text);

// About what parsing it would take. Coordinates take two to six times their text, and "{}," 30
// times.
[[nodiscard]] uint64_t bytes_when_parsed(std::string_view text);

// From a FeatureCollection or a Feature. Its CRS is longitude and latitude unless a "crs" member
// names an EPSG or ESRI code, or says "map" or quotes `map_wkt` for the map's own coordinates.
// No other text gets through to PROJ, as a CRS can name files.
[[nodiscard]] Result<RegionLayer> regions_from_geojson(const LargeJson& geojson,
                                                       const std::string& field,
                                                       const std::string& map_wkt);

// With every coordinate to its last bit.
[[nodiscard]] std::string to_geojson(const RegionLayer& layer, const std::string& field);

}  // namespace patchcensus
