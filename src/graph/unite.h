// The inner loops of a census from a graph: the nodes of one class, after the reclass, become its
// patches.
#pragma once

#include "graph/load.h"
#include "grid/disjoint_sets.h"

namespace patchcensus {

// Keeps its memory from class to class. The lists may be longer than `size`.
struct UnitedNodes {
  size_t size = 0;
  std::array<uint32_t, max_classes> first_node{};  // Of each of the map's classes that is here.

  // As in PatchBatch. A patch's sums are at one of its nodes, and the others have no cells.
  std::vector<uint32_t> first;
  std::vector<uint32_t> cells;
  std::vector<uint32_t> half_faces;
  std::vector<uint32_t> half_upright_faces;

  DisjointSets patches;
  std::vector<uint32_t> absorbed;  // The nodes that are not roots.
  std::array<std::vector<uint32_t>, 4> link_columns;
};

// False if the graph is malformed.
[[nodiscard]] bool unite_nodes(const LoadedGraph& graph, Code code, UnitedNodes& nodes);

}  // namespace patchcensus
