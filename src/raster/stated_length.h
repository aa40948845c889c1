// The length that a file's header gives it, for the formats whose readers do not compare the two.
#pragma once

#include "base/result.h"
#include "raster/gdal.h"

namespace patchcensus {

// Passes any other format than ENVI, classic netCDF, PCRaster, SQLite, the ASCII grids, and a VRT
// that describes a raw file. An ASCII grid or an XYZ file is also refused for a word in place of a
// number.
[[nodiscard]] Result<> check_stated_length(GDALDatasetH dataset);

}  // namespace patchcensus
