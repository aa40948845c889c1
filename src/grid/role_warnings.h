// A mask, zones and a corrected tile get the warnings of a map, but nobody measures their cells.
#pragma once

#include "grid/source.h"

namespace patchcensus {

// All but those about the size of its cells.
[[nodiscard]] std::vector<std::string> warnings_for_any_role(const MapInfo& raster);

}  // namespace patchcensus
