// A warp to another CRS does not say which cells of its source it shows. So we run it and look.
#pragma once

#include "raster/gdal.h"

namespace patchcensus {

// Whether the warped VRT of that name is known to show no cell outside the valid range of `source`.
[[nodiscard]] bool shows_only_valid_cells(const std::string& warp, GDALRasterBandH source);

}  // namespace patchcensus
