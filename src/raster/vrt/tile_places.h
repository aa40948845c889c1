// Where the tiles of an index or of STAC items lie in the VRT that stands for them.
#pragma once

#include "raster/vrt/vrt_xml.h"

namespace patchcensus {

// Whether any tile's cells differ in size from the VRT's.
[[nodiscard]] bool resamples_a_tile(const Xml& vrt);

// GDAL fills every cell that a tile touches, so one that lies beside the grid would gain a row and
// a column. This moves each tile that is not resampled to the nearest whole cells.
void snap_tiles_to_grid(Xml& vrt);

}  // namespace patchcensus
