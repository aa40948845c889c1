// Places the tiles of a VRT that is a list of them (vrt_band.h), and reads them without that VRT.
//
// Tiles may overlap, and differ in their no-data values. A list within a list is part of it. All
// the tiles must lie on one grid, as those of a folder must. If that is not the VRT's own, they all
// move to its nearest cells.
#pragma once

#include <memory>

#include "raster/tiles/tile_reader.h"
#include "raster/vrt/vrt_band.h"

namespace patchcensus {

// `reader` is that of the VRT, and is not kept. Opens only the members that may be VRTs. Adds to
// `checks`, which must outlive the result.
[[nodiscard]] Result<std::unique_ptr<TileReader>> open_tile_list(const BandReader& reader,
                                                                 const VrtBand& list,
                                                                 ReadChecks& checks);

// The same rule, for those members of a computed VRT that it does not resample.
[[nodiscard]] Result<> check_share_a_grid(const VrtBand& vrt);

}  // namespace patchcensus
