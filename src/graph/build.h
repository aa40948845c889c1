#pragma once

#include <optional>

#include "graph/sections.h"
#include "grid/cells.h"
#include "grid/ground.h"

namespace patchcensus {

// Nothing where the cells are so close to noise that a graph would cost more than they do.
// Requires: `cells` fit one tile, and no class has two bytes.
// `ground` is the map's, if it has one.
[[nodiscard]] std::optional<EncodedGraph> build_graph(const Cells& cells, const Ground* ground);

}  // namespace patchcensus
