// Bounds all that an imported map says of itself. Every node that opens the map holds it, and every
// result repeats a part of it.
#pragma once

#include "base/result.h"
#include "grid/map_info.h"

namespace patchcensus {

[[nodiscard]] Result<> check_description(const MapInfo& map);

}  // namespace patchcensus
