// Where a raster lies, as the fields of a GeoTIFF's directory, for a file that GDAL does not write.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "grid/map_info.h"

namespace patchcensus {

struct TiffField {
  uint16_t tag = 0;
  uint16_t type = 0;
  uint64_t count = 0;
  std::string bytes;  // Little-endian.
};

template <class Value>
[[nodiscard]] TiffField tiff_field(uint16_t tag, uint16_t type, const Value* values, size_t count) {
  return {tag, type, count, {reinterpret_cast<const char*>(values), count * sizeof(Value)}};
}

// For a raster that covers `window` of the map. It needs GDAL only if the map has a CRS.
[[nodiscard]] Result<std::vector<TiffField>> geo_tags_of(const MapInfo& map, const Rect& window);

// A little-endian BigTIFF of one cell with that CRS, as GDAL writes it.
[[nodiscard]] Result<std::string> sample_geotiff(const std::string& crs_wkt);

}  // namespace patchcensus
