// The names of classes that a VRT has lost. No tool of GDAL carries over a .vat.dbf, and
// gdalbuildvrt drops attribute tables too. A class named "No data" would then be counted unasked.
#pragma once

#include <set>

#include "grid/map_info.h"
#include "raster/vrt/vrt_band.h"

namespace patchcensus {

// Adds to the VRT's own `legend` the names in those members, at any depth, whose values it keeps.
// It adds none if the two conflict, and none for a code on which the members disagree.
//
// A mosaic may have thousands of tiles. So beyond the first, a tile is opened only if it is local,
// and it has a side file that may hold names, or a tile before it had names.
// Returns the classes that a VRT beneath names otherwise than its tiles, and no other member does.
std::set<Code> add_names_of_members(const VrtBand& vrt, Legend& legend);

}  // namespace patchcensus
