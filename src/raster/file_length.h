// Refuses a file that ends before its header says that it does.
//
// Most of GDAL's drivers raise an error when they read past the end. Those for ENVI and for the
// classic forms of netCDF give zeros instead, so an interrupted download would pass for class 0.
#pragma once

#include "base/result.h"
#include "raster/gdal.h"

namespace patchcensus {

[[nodiscard]] Result<> check_file_length(GDALDatasetH dataset);

}  // namespace patchcensus
