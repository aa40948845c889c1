#pragma once

#include "graph/sections.h"
#include "grid/cells.h"
#include "grid/ground.h"

namespace patchcensus {

// Requires: `cells` are those of one pack, their palette names each class once at most, and no more
// than max_classes. `ground` is the map's, if it has one.
[[nodiscard]] EncodedGraph build_chips(const Cells& cells, const Ground* ground);

}  // namespace patchcensus
