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
inline constexpr size_t most_arcs_of_folded = most_pocket_nodes + most_pocket_links;

// A hub goes by its *rank*. The one with the most neighbours has rank 0, which is called the
// highest.
struct Hubs {
  static constexpr uint32_t folded = UINT32_MAX;

  struct Hub {
    uint32_t node;
    uint32_t first;  // Its first cell.
  };

  // It gets the lowest rank so far.
  void add(const Graph& graph, uint32_t node) {
    rank_of[node] = static_cast<uint32_t>(by_rank.size());
    by_rank.push_back({node, graph.nodes[node].key});
  }

  std::vector<uint32_t> rank_of;  // By node, or `folded`.
  std::vector<Hub> by_rank;
};

struct Pockets {
  Hubs hubs;                    // The rim has only hubs.
  std::vector<uint32_t> nodes;  // Pocket by pocket, and ascending in each.
  std::vector<uint8_t> sizes;   // Of the pockets, in the order of their first cells.
};

[[nodiscard]] Pockets choose_pockets(const Graph& graph);

}  // namespace patchcensus::fold
