// Decides whether several threads may read a raster at once, each through a dataset of its own.
//
// Opening a raster twice does not always give independent datasets. For a VRT with a raw band, GDAL
// opens the raw file once per process, so one thread's seek moves another thread's read, and no
// error is raised. Other drivers call libraries that have global state. We therefore keep a list of
// what is known to be safe, and everything else is read by one thread at a time.
#pragma once

#include "raster/gdal.h"

namespace patchcensus {

// True for a few file formats, and for VRTs that only place, rescale or warp files of those
// formats.
[[nodiscard]] bool allows_parallel_reading(GDALDatasetH dataset);

}  // namespace patchcensus
