// Refuses a VRT whose gaps would pass for class 0.
//
// Where no source covers a cell of a VRT that has no no-data value and no mask, GDAL makes up a
// zero. In a mosaic we know where those cells lie (mosaic.h). Once it has been warped, resampled or
// given other values we do not, and a no-data value further out does not find them again.
#pragma once

#include <string>

#include "base/result.h"
#include "raster/vrt/mosaic.h"

namespace patchcensus {

// Judges by how the VRTs are built, and reads no cell. So every warp is taken to leave gaps.
// `members` are what read_mosaic gives for the band.
[[nodiscard]] Result<> check_for_stray_zeros(GDALRasterBandH band, const MaybeMosaic& members,
                                             const std::string& file_name);

}  // namespace patchcensus
