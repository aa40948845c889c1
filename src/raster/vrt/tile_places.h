// Where the tiles of a VRT lie. It may be the user's own, or stand for an index or for STAC items.
#pragma once

#include "raster/vrt/vrt_xml.h"

namespace patchcensus {

// Whether any tile's cells differ in size from the VRT's.
[[nodiscard]] bool resamples_a_tile(const Xml& vrt);

// Whether any tile starts or ends inside a cell of the VRT. Only a plain mosaic has tiles: the
// sources of a pixel function or a filter are none.
[[nodiscard]] bool has_tile_off_grid(const Xml& vrt);

// As 0.008333 is, so that tiles that touch seem to be apart.
[[nodiscard]] bool may_be_coarsely_rounded(double size);

// Whether the tiles' corners lie on a grid of slightly other cells, and so drift off the VRT's.
[[nodiscard]] bool has_tiles_on_another_grid(const Xml& vrt, const std::string& axis,
                                             double stated);

// Along "x" or "y", as the corners of tiles that meet tell it. The `stated` size may be rounded.
[[nodiscard]] double true_size_of_cells(const Xml& vrt, const std::string& axis, double stated);

// Those of less than half a cell between two tiles. To close them is harmless if no tile gains a
// cell.
enum class NarrowGaps { close, close_if_harmless };

// GDAL fills every cell that a tile touches, so one that lies beside the grid would gain a row and
// a column. This moves each tile's edges to the nearest whole cells. Returns whether each tile then
// fills as many cells as it has, which cannot be if the tiles drift off the grid.
bool snap_tiles_to_grid(const Xml& vrt, NarrowGaps gaps = NarrowGaps::close);

}  // namespace patchcensus
