// A pack's patches and which of them touch: an index that answers any reclass, under either
// connectivity, without the cells. docs/internals/formats.md gives the layout.
//
//     F F W W       The nodes are the 4-way patches of the map's own classes. A link joins two
//     F g g W       nodes that touch, and counts the faces between them: none, if they meet only
//     g F F W       at a corner. A job unites the nodes whose classes it merges.
//
// Land has 130 times fewer patches than cells. And since the links are filed by their two classes,
// a job never reads those between classes that it keeps apart.
#pragma once

#include <vector>

#include "graph/sections.h"
#include "grid/patch_batch.h"

namespace patchcensus {

// Its section has four columns, largest node first: the first cell, and then the cells, half the
// faces and half the upright faces, each less what a single cell has.
struct NodeGroup {
  Code code = 0;
  uint32_t nodes = 0;
  uint64_t cells = 0;
  Section section;
  Section ground;  // Two wide columns: each node's true area and perimeter.
};

// Its section has four columns, with the corner links last: the node in each class, the faces
// between them, and the upright ones among those. Corners within a class join under any reclass, so
// they are stored solved: each node is linked once, to the first node of its 8-way patch.
struct LinkGroup {
  uint32_t low = 0;  // Indexes into GraphDirectory::classes. Equal for corners within a class.
  uint32_t high = 0;
  uint32_t links = 0;
  uint32_t face_links = 0;
  Section section;
  Section ground;  // One wide column: the true length of each link that has faces.
};

// The rim's section has three columns, for the runs of all four sides in turn: the length, the
// class's index plus one (zero for no-data), and the node in that class.
struct GraphDirectory {
  std::vector<NodeGroup> classes;
  std::vector<LinkGroup> links;
  std::vector<Edge> edges;  // Within the pack.
  uint64_t no_data_cells = 0;
  std::array<uint32_t, 4> rim_runs{};
  Section rim;
  bool on_ground = false;  // Whether there are ground sections: see graph/ground_sums.h.
};

inline constexpr uint32_t max_graph_nodes = 1 << 23;

[[nodiscard]] std::string encode(const GraphDirectory& directory);

// An error's message is a phrase that can follow the object's name.
[[nodiscard]] Result<GraphDirectory> decode_graph_directory(std::string_view sealed);

}  // namespace patchcensus
