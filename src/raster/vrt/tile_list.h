// Places the tiles of a VRT that is a list of them (vrt_band.h), and reads them without that VRT.
//
// Tiles may overlap, and differ in their no-data values. A list within a list is part of it. All
// the tiles must lie on one grid, as those of a folder must. If that is not the VRT's own, they all
// move to its nearest cells.
//
// Files in degrees often round their cell size, as 0.008333 for 1/120. Each tile then ends short of
// the next. If all their corners lie on the exact grid, and that moves no cell by half its width,
// the list is read on that grid. Resampling would give the same cells, so nothing is guessed.
#pragma once

#include <memory>

#include "raster/tiles/tile_reader.h"
#include "raster/vrt/vrt_band.h"

namespace patchcensus {

struct TileList {
  std::unique_ptr<TileReader> tiles;
  std::optional<Geotransform> exact_transform;  // If the VRT's own cell size is rounded.
  Shape shape;
};

// `reader` is that of the VRT, and is not kept. Opens only the members that may be VRTs. Adds to
// `checks`, which must outlive the result.
[[nodiscard]] Result<TileList> open_tile_list(const BandReader& reader, const VrtBand& list,
                                              ReadChecks& checks);

// The same rule, for those members of a computed VRT that it does not resample.
[[nodiscard]] Result<> check_share_a_grid(const VrtBand& vrt);

}  // namespace patchcensus
