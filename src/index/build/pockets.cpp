#include "index/build/pockets.h"

#include "index/build/sort_by_key.h"
#include "index/format.h"

namespace patchcensus::fold {
namespace {

// Nodes with few neighbours are folded first, but that matters only among nodes that lie close
// together. So the order is a wave down the pack, in which each degree lags some rows behind the
// one before. It stays in the cache, and takes half the time of one sweep for each degree.
std::vector<uint32_t> nodes_in_folding_order(const Graph& graph) {
  constexpr uint32_t lag_nodes = 1024;
  const auto time_of = [&](uint32_t node) {
    return node / lag_nodes + std::min(graph.arcs_of(node).size(), most_arcs_of_folded);
  };
  return sort_by_key(graph.size(), graph.size() / lag_nodes + most_arcs_of_folded + 1, time_of)
      .order;
}

// Above 2,048 neighbours the order is only rough, which keeps the sort's keys few.
Hubs ranked(const std::vector<uint32_t>& nodes, const Graph& graph) {
  constexpr size_t keys = 4096;
  const SortedByKey sorted = sort_by_key(nodes.size(), keys, [&](uint32_t i) {
    const size_t count = graph.arcs_of(nodes[i]).size();
    return keys - 1 - std::min({count, keys / 2 + count / 32, keys - 1});
  });
  Hubs hubs{.rank_of = std::vector(graph.size(), Hubs::folded)};
  for (const uint32_t i : sorted.order) hubs.add(graph, nodes[i]);
  return hubs;
}

// A union-find of its own, so that one cache line holds a node's parent and its sums.
class PocketForest {
 public:
  explicit PocketForest(const Graph& graph) : graph_(graph) {
    entries_.reserve(graph.size());
    for (uint32_t node = 0; node < graph.size(); ++node) {
      entries_.push_back({.parent = node, .classes = bit_of(graph.class_of[node])});
    }
    for (const Rim& side : graph.rims) {
      for (const RimRun& run : side) {
        if (run.patch != no_patch) entries_[run.patch].is_on_rim = true;
      }
    }
  }

  // Folds the node, and so joins the pockets that it touches into one, unless that would break a
  // limit. It branches on no neighbour, since each is as likely to be a hub as not.
  void try_to_fold(uint32_t node) {
    const auto arcs = graph_.arcs_of(node);
    if (arcs.size() >= most_arcs_of_folded || entries_[node].is_on_rim) return;
    Mask classes = entries_[node].classes;
    uint32_t nodes = 1;
    uint32_t links = 0;
    std::array<uint32_t, most_arcs_of_folded> roots;
    size_t count = 0;
    for (const Arc& arc : arcs) {
      Entry& other = entries_[roots[count] = root_of(arc.to)];
      const uint32_t is_pocket = other.nodes != 0 ? 1 : 0;
      const uint32_t is_new = std::exchange(other.last_met_by, node) != node ? 1 : 0;
      classes |= other.classes;
      nodes += is_new * other.nodes;
      links += is_new * other.links + 1 - 2 * is_pocket;  // It has counted this as a link to a hub.
      count += is_new & is_pocket;
    }
    if (nodes > most_pocket_nodes || links > most_pocket_links || (classes & rare) != 0 ||
        std::popcount(classes) > most_pocket_classes) {
      return;
    }
    for (const uint32_t root : std::span(roots).first(count)) entries_[root].parent = node;
    entries_[node] = {node, node, classes, static_cast<uint8_t>(nodes),
                      static_cast<uint8_t>(links)};
  }

  Pockets pockets() {
    Pockets pockets;
    std::vector<uint32_t> hubs;
    std::vector<uint32_t> next_place(graph_.size());  // By root. Zero until its pocket is met.
    uint32_t end = 0;
    pockets.nodes.resize(graph_.size());
    for (uint32_t node = 0; node < graph_.size(); ++node) {
      if (entries_[node].nodes == 0) {
        hubs.push_back(node);
        continue;
      }
      const uint32_t root = root_of(node);
      if (next_place[root] == 0) {
        pockets.sizes.push_back(entries_[root].nodes);
        next_place[root] = std::exchange(end, end + entries_[root].nodes);
      }
      pockets.nodes[next_place[root]++] = node;
    }
    pockets.nodes.resize(end);
    pockets.hubs = ranked(hubs, graph_);
    return pockets;
  }

 private:
  // A hub is a root too, of a pocket without nodes.
  struct Entry {
    uint32_t parent;
    uint32_t last_met_by = UINT32_MAX;  // So that a node which touches it twice counts it once.
    Mask classes;                       // This and the next two are up to date at the roots.
    uint8_t nodes = 0;
    uint8_t links = 0;
    bool is_on_rim = false;
  };

  // Two steps up reach nearly every root without a branch.
  uint32_t root_of(uint32_t node) {
    uint32_t root = entries_[entries_[node].parent].parent;
    while (entries_[root].parent != root) [[unlikely]] {
      root = entries_[root].parent;
    }
    return entries_[node].parent = root;
  }

  const Graph& graph_;
  std::vector<Entry> entries_;
};

}  // namespace

Pockets choose_pockets(const Graph& graph) {
  PocketForest forest(graph);
  for (const uint32_t node : nodes_in_folding_order(graph)) forest.try_to_fold(node);
  return forest.pockets();
}

}  // namespace patchcensus::fold
