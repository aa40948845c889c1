// Regions as the API takes them. It is read without GDAL, which would follow links in it.
#pragma once

#include "regions/json_view.h"
#include "regions/layer.h"

namespace patchcensus {

inline constexpr std::string_view lon_lat_crs = "OGC:CRS84";

// For the text, and for what it is parsed into.
inline constexpr uint64_t memory_per_geojson_byte = 6;

// What becomes of features if the field is the default one, and none of them has it.
enum class Nameless { refused, numbered };

// From a FeatureCollection or a Feature. Its CRS is longitude and latitude unless a "crs" member
// names an EPSG or ESRI code, holds WKT, or says "map" for the map's own coordinates. The regions
// take at most five times the memory of their text, whatever else that holds.
[[nodiscard]] Result<RegionLayer> regions_from_geojson(JsonView geojson, std::string field,
                                                       Features kind = Features::polygons,
                                                       Nameless nameless = Nameless::refused,
                                                       Flawed flawed = Flawed::refused,
                                                       size_t most = max_regions);

// As the standard writes them, or as {"type": "WKB", "base64": "..."}. Only this program reads the
// second form, which is half the size and needs no decimal conversions.
enum class Geometries { standard, wkb };

// With every coordinate to its last bit. A merged region is followed by an empty feature of the
// same name, so that it is merged again when it is read. One with a flaw has the geometry
// {"type": "Invalid", "reason": "..."}.
[[nodiscard]] std::string to_geojson(const RegionLayer& layer, const std::string& field,
                                     Geometries form = Geometries::standard);

// For other readers: what a "crs" member names, as RegionLayer::crs, and a geometry's polygons.
[[nodiscard]] Result<std::string> crs_of_geojson(JsonView crs);
[[nodiscard]] Result<> add_geojson_polygons(JsonView geometry, const std::string& name,
                                            std::vector<Polygon>& polygons);

// A GeoPackage that has no CRS names one such as "Undefined Cartesian SRS".
[[nodiscard]] bool is_stand_in_for_no_crs(std::string_view wkt);

}  // namespace patchcensus
