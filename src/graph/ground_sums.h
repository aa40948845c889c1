// True areas and lengths from the graph of a longitude/latitude map.
//
// They lie in sections of their own, one beside each group of nodes or links, and are added up
// after the nodes have been united. So the graph of a projected map is no larger and no slower for
// them.
#pragma once

#include "graph/unite.h"

namespace patchcensus {

// Keeps its memory from class to class.
class GroundSums {
 public:
  // Points `batch` at the sums of its patches. False if the graph is malformed.
  // Requires: unite_nodes has just made `nodes` for the batch's class.
  [[nodiscard]] bool add_up(const LoadedGraph& graph, const UnitedNodes& nodes, PatchBatch& batch);

 private:
  void read_wide_column(Reader& in, size_t count, uint64_t* values);
  bool heal_links(const LoadedGraph& graph, const LinkGroup& group, const UnitedNodes& nodes);

  std::vector<uint64_t> area_;
  std::vector<uint64_t> length_;
  std::vector<uint64_t> link_length_;
  std::vector<uint32_t> column_;
};

}  // namespace patchcensus
