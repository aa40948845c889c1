// Refuses a damaged file that GDAL would read without an error.
//
// Most of GDAL's drivers raise an error when they read past the end. Those for ENVI and for the
// classic forms of netCDF give zeros instead, so an interrupted download would pass for class 0.
//
// A member of a zip archive has one checksum, which GDAL compares only if it reads past the
// member's last byte. A census never does, and one flipped bit would change every cell after it.
#pragma once

#include "base/result.h"
#include "raster/gdal.h"

namespace patchcensus {

// Requires: it is called within Snapshot::run.
[[nodiscard]] Result<> check_file_is_whole(GDALDatasetH dataset);

}  // namespace patchcensus
