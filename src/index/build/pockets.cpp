#include "index/build/pockets.h"

#include "index/format.h"

namespace patchcensus::fold {
namespace {

struct Pocket {
  Mask classes = 0;
  uint32_t nodes = 0;  // Zero at a hub.
  uint32_t links = 0;
  uint32_t last_met_by = no_pocket;  // So that a node which touches it twice counts it once.

  [[nodiscard]] bool is_within_limits() const {
    return nodes <= most_pocket_nodes && links <= most_pocket_links && (classes & rare) == 0 &&
           std::popcount(classes) <= most_pocket_classes;
  }
};

std::vector<bool> nodes_on_rim(const Graph& graph) {
  std::vector<bool> on_rim(graph.nodes.size());
  for (const Rim& side : graph.rims) {
    for (const RimRun& run : side) {
      if (run.patch != no_patch) on_rim[run.patch] = true;
    }
  }
  return on_rim;
}

}  // namespace

// Takes the nodes by rising rank. Each is folded, and so joins the pockets that it touches into
// one, unless that would break a limit.
std::vector<uint32_t> choose_pockets(const Graph& graph) {
  const auto size = static_cast<uint32_t>(graph.nodes.size());
  const std::vector<bool> on_rim = nodes_on_rim(graph);
  std::vector<Pocket> pockets(size);  // Up to date at the roots.
  DisjointSets sets;
  sets.reset(size);
  for (const uint32_t node : graph.by_rank) {
    const auto arcs = graph.arcs_of(node);
    if (arcs.size() >= most_pocket_nodes + most_pocket_links) break;
    if (on_rim[node]) continue;
    Pocket joined{.classes = bit_of(graph.class_of[node]), .nodes = 1};
    for (const Graph::Arc& arc : arcs) {
      joined.classes |= bit_of(graph.class_of[arc.to]);
      if (pockets[arc.to].nodes == 0) {
        ++joined.links;
        continue;
      }
      --joined.links;  // The other pocket has counted it as a link to a hub.
      Pocket& other = pockets[sets.find(arc.to)];
      if (std::exchange(other.last_met_by, node) == node) continue;
      joined = {joined.classes | other.classes, joined.nodes + other.nodes,
                joined.links + other.links};
    }
    if (!joined.is_within_limits()) continue;
    for (const Graph::Arc& arc : arcs) {
      if (pockets[arc.to].nodes != 0) sets.unite(node, arc.to);
    }
    pockets[node] = pockets[sets.find(node)] = joined;
  }
  std::vector<uint32_t> pocket_of(size);
  for (uint32_t node = 0; node < size; ++node) {
    pocket_of[node] = pockets[node].nodes == 0 ? no_pocket : sets.find(node);
  }
  return pocket_of;
}

}  // namespace patchcensus::fold
