// Bounds what a raster's header can ask of us, before any memory or time is spent on its word.
//
// GDAL and libtiff size their buffers from the header, and parse its metadata in time that grows
// with the square of its size. A sandbox would stop them too, but later and with less to say.
#pragma once

#include <string>
#include <string_view>

#include "raster/gdal.h"
#include "raster/open_raster.h"

namespace patchcensus {

// Refuses a block or a row that no real map has. A stranger's file must also fit in
// `options.memory_bytes`.
[[nodiscard]] Result<> check_block_sizes(GDALRasterBandH band, const RasterOptions& options,
                                         const std::string& name);

// These two are for a stranger's files, before GDAL sees them. An error is only a clause, such as
// "it has too much metadata". What is no TIFF at all passes, for GDAL to refuse.
[[nodiscard]] Result<> check_tiff_directories(const std::string& gdal_path);
[[nodiscard]] Result<> check_amount_of_metadata(std::string_view xml);

}  // namespace patchcensus
