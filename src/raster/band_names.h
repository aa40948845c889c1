// The bands of a stack, such as one band for each year.
#pragma once

#include "raster/open_raster.h"

namespace patchcensus {

// Each band's description, or its number if the descriptions are not all there and different.
// An alpha band is left out. Of a folder of tiles, these are the first tile's.
[[nodiscard]] Result<std::vector<std::string>> band_names_of(const std::string& path);

}  // namespace patchcensus
