// LERC may change each value by up to an error that its writer chose. Older versions of GDAL record
// that error nowhere but in the header of each block.
#pragma once

#include "raster/gdal.h"

namespace patchcensus {

// Whether it is a GeoTIFF in LERC whose error is large enough to change a class.
[[nodiscard]] bool is_lossy_lerc(GDALDatasetH dataset);

}  // namespace patchcensus
