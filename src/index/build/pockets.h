// Chooses the nodes to fold.
//
//     F F F F F F     Folded nodes that touch form a *pocket*, which only hubs surround: here a and
//     F a b F c F     b, and c by itself. What becomes of a pocket depends only on its own classes
//     F F F F F F     and those of these hubs, so each can be worked out alone.
#pragma once

#include "index/build/graph.h"

namespace patchcensus::fold {

// The first two let one word hold a set of a pocket's nodes, or of its hubs. The work on a pocket
// can double with each class.
inline constexpr size_t most_pocket_nodes = 64;
inline constexpr size_t most_pocket_links = 64;  // To hubs.
inline constexpr int most_pocket_classes = 6;    // Those of its hubs too.

inline constexpr uint32_t no_pocket = UINT32_MAX;

// For each node, the lowest node of its pocket, or no_pocket for a hub. The rim has only hubs.
[[nodiscard]] std::vector<uint32_t> choose_pockets(const Graph& graph);

}  // namespace patchcensus::fold
