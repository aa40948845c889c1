// Chooses the chunks in which to read a raster, so that nothing is decoded twice.
//
//     tiles              strips             one strip, or a PNG
//     +--+--+--+         +--------+         +--------+
//     +--+--+--+         +--------+         |        |   can only be decoded from the top,
//     +--+--+--+         +--------+         +--------+   so it is spooled: see spool.h
//     squares of tiles   full-width bands
#pragma once

#include "grid/rect.h"
#include "raster/gdal.h"

namespace patchcensus {

struct Layout {
  Shape chunk;
  bool top_down_only = false;
};

// A mosaic is taken to be stored throughout like its largest member.
[[nodiscard]] Result<Layout> choose_layout(GDALRasterBandH band);

// For tiles at `places`, if the largest is `tile_cols` wide and alone would be read in `chunk`.
[[nodiscard]] Shape chunk_for_tiles(Shape chunk, int64_t tile_cols,
                                    const std::vector<Rect>& places);

}  // namespace patchcensus
