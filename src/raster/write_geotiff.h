// Writes a map as a tiled, compressed GeoTIFF of bytes, with its CRS, colours and names.
#pragma once

#include <string>

#include "grid/source.h"
#include "raster/publishing/staged_output.h"

namespace patchcensus {

// The same map gives the same bytes on any number of threads, and memory follows the threads.
// `path` is the output's own, or lies within it.
// No-data is written as 255, so a class outside 0 to 254 is an error.
[[nodiscard]] Result<> write_geotiff(const CellSource& source, const StagedOutput& output,
                                     const std::string& path, int threads,
                                     const ProgressSink& progress = {});

}  // namespace patchcensus
