// Reads a band's values as they are stored, by the shortest way that GDAL offers.
#pragma once

#include <cstdint>

#include "grid/rect.h"
#include "raster/gdal.h"

namespace patchcensus {

[[nodiscard]] bool is_geotiff(GDALRasterBandH band);
[[nodiscard]] Rect rect_of(GDALRasterBandH band);
[[nodiscard]] Shape block_of(GDALRasterBandH band);
[[nodiscard]] int value_bytes_of(GDALRasterBandH band);

// Too large for each thread to decode a copy of its own.
[[nodiscard]] bool has_huge_blocks(GDALRasterBandH band);

// Fills `values` in the band's own type, with `row_step` values from one row to the next. A GeoTIFF
// bypasses GDAL's block cache, which costs an allocation for each block and a lock shared by all
// threads; so each call decodes every block that it touches. Its deflated blocks must pass their
// checksums. False if the read failed.
[[nodiscard]] bool read_values(GDALRasterBandH band, const Rect& rect, uint8_t* values,
                               int64_t row_step);

// The same for a mask or alpha band, as a byte for each cell.
[[nodiscard]] bool read_mask(GDALRasterBandH mask, const Rect& rect, uint8_t* bytes);

// Whether `rect` lies wholly in blocks that a sparse GeoTIFF leaves out. So it seems too if a
// block's offset cannot be read, and then GDAL raises an error.
[[nodiscard]] bool is_left_out(GDALRasterBandH band, const Rect& rect);

}  // namespace patchcensus
