// The command with which a user copies a band to a GeoTIFF that has data in the same cells.
//
// gdal_translate keeps only one no-data value, and cannot be trusted with a valid range
// (valid_range.h). For a band that has more, a second step blanks the other cells.
#pragma once

#include "raster/gdal.h"

namespace patchcensus {

enum class Values : uint8_t {
  real,    // With the scale and the offset applied.
  stored,  // Without them.
};

[[nodiscard]] std::string copy_command(GDALRasterBandH band, Values values, std::string_view from,
                                       std::string_view to);

// The part of a sentence that offers both copies.
[[nodiscard]] std::string advice_to_copy(GDALRasterBandH band, const std::string& name);

}  // namespace patchcensus
