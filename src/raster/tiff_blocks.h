// Where a GeoTIFF keeps its blocks. All of these require that `band` belongs to a GeoTIFF.
//
// libtiff comes with GDAL, so its functions are found in the same way.
#pragma once

#include <tiffio.h>
#include <vector>

#include "grid/rect.h"
#include "raster/files/planned_reads.h"
#include "raster/gdal.h"

namespace patchcensus {

// Null if GDAL does not give it.
[[nodiscard]] TIFF* tiff_of(GDALRasterBandH band);

// libtiff's number for a block, which is counted in blocks. Requires: tiff_of(band) is not null.
[[nodiscard]] uint32_t block_index(GDALRasterBandH band, int64_t across, int64_t down);

struct StoredBlock {
  int64_t across = 0;
  int64_t down = 0;
  PlannedReads::Read bytes;  // Empty if the file leaves the block out.
};

// Those that `rect` touches. Writers store them in any order, and not always row by row.
[[nodiscard]] std::vector<StoredBlock> blocks_in_file_order(GDALRasterBandH band, const Rect& rect);

}  // namespace patchcensus
