// Which band of a raster holds the classes, and what marks its cells as no-data.
#pragma once

#include <optional>
#include <string>

#include "raster/gdal.h"

namespace patchcensus {

// The band asked for, or else the only one. Refuses a band that does not hold whole numbers.
[[nodiscard]] Result<GDALRasterBandH> choose_band(GDALDatasetH dataset, std::optional<int> asked,
                                                  const std::string& file_name);

// The mask or alpha band that hides cells of `band`, or null.
[[nodiscard]] GDALRasterBandH mask_of(GDALRasterBandH band);

// Nothing if there is none, or if it is no whole number and so matches no cell.
[[nodiscard]] std::optional<int64_t> nodata_of(GDALRasterBandH band);

// Whether it has a mask, or a no-data value that a cell can hold.
[[nodiscard]] bool marks_gaps(GDALRasterBandH band);

[[nodiscard]] bool is_signed(GDALRasterBandH band);

}  // namespace patchcensus
