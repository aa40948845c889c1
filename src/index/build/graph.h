// A pack's nodes, and which of them touch.
#pragma once

#include <optional>
#include <span>

#include "index/build/links.h"

namespace patchcensus::fold {

// A node, a closed patch or a term. All its arithmetic wraps round, since a term may be negative.
struct Row {
  uint32_t key = 0;  // A first cell, as in a PatchBatch; or for a term, its hub.
  uint32_t cells = 0;
  uint32_t half_faces = 0;
  uint32_t half_upright_faces = 0;
  uint64_t area = 0;  // These two only on a longitude/latitude map.
  uint64_t length = 0;

  // `sign` is 1 or -1.
  void add(const Row& other, int64_t sign = 1) {
    cells += static_cast<uint32_t>(sign * other.cells);
    half_faces += static_cast<uint32_t>(sign * other.half_faces);
    half_upright_faces += static_cast<uint32_t>(sign * other.half_upright_faces);
    area += sign * other.area;
    length += sign * other.length;
  }
  // Where two nodes become one patch, both have counted the faces between them as perimeter.
  void remove_faces_of(const Link& link) {
    half_faces -= link.faces;
    half_upright_faces -= link.upright_faces;
    length -= 2 * link.ground_length;
  }
  [[nodiscard]] bool is_zero() const {
    return (cells | half_faces | half_upright_faces | area | length) == 0;
  }
};

struct Graph {
  // A link, as one of its nodes sees it.
  struct Arc {
    uint32_t to;
    uint32_t link;
  };

  [[nodiscard]] std::span<const Arc> arcs_of(uint32_t node) const {
    return {arcs.data() + first_arc[node], arcs.data() + first_arc[node + 1]};
  }

  Rect pack;
  std::vector<Code> codes;  // By class. The class with the most nodes comes first.
  std::vector<Row> nodes;   // In the order of their first cells.
  std::vector<uint8_t> class_of;
  std::vector<Link> links;
  std::vector<uint32_t> first_arc;
  std::vector<Arc> arcs;

  // The more neighbours a node has, the higher its rank.
  std::vector<uint32_t> rank_of;
  std::vector<uint32_t> by_rank;

  std::array<Rim, 4> rims;  // Their runs name nodes.
  Findings findings;        // The edges between classes, and the no-data.
};

// The quicker of the two signs of noise.
[[nodiscard]] bool has_too_many_runs(const Cells& cells);

// Nothing if the cells are close to noise.
[[nodiscard]] std::optional<Graph> graph_of(const Cells& cells, const Ground* ground);

}  // namespace patchcensus::fold
