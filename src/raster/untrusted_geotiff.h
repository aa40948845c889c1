// Opens a file that a stranger may have written, so that it cannot make us read any other.
#pragma once

#include "raster/gdal.h"

namespace patchcensus {

// Null, with an error raised, unless it is a GeoTIFF that names no other file. GDAL is told that it
// has no side files.
[[nodiscard]] Dataset open_untrusted_geotiff(const std::string& path);

}  // namespace patchcensus
