#pragma once

#include "regions/layer.h"

namespace patchcensus {

// For rings that were traced along a raster's cells, whose edges mean what they say. It cuts those
// that might pass for edges in doubt (plane.h), in whatever CRS.
void cut_long_edges(std::vector<Region>& regions);

}  // namespace patchcensus
