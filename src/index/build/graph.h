// A pack's nodes, and which of them touch.
#pragma once

#include <optional>
#include <span>

#include "grid/summary.h"
#include "index/build/rows.h"

namespace patchcensus::fold {

// A link (links.h), as one of its nodes sees it.
struct Arc {
  uint32_t to;
  uint16_t faces;
  uint16_t upright_faces;
};

struct Graph {
  [[nodiscard]] uint32_t size() const { return static_cast<uint32_t>(nodes.size()); }
  [[nodiscard]] std::span<const Arc> arcs_of(uint32_t node) const {
    return {&arcs[first_arc[node]], &arcs[first_arc[node + 1]]};
  }

  // The term for joining the arc's two nodes, which have both counted its faces as perimeter.
  // Requires: it is no copy, but an element of `arcs`.
  [[nodiscard]] Row joining(const Arc& arc) const {
    return {.half_faces = -uint32_t{arc.faces},
            .half_upright_faces = -uint32_t{arc.upright_faces},
            .length = on_ground ? -2 * lengths[&arc - arcs.get()] : 0};
  }

  Rect pack;
  bool on_ground = false;
  std::vector<Code> codes;   // By class. The class with the most nodes comes first.
  RowList nodes{on_ground};  // In the order of their first cells.
  std::vector<uint8_t> class_of;
  std::vector<uint32_t> first_arc;
  std::unique_ptr<Arc[]> arcs;
  std::unique_ptr<uint64_t[]> lengths;  // Of the arcs, on a longitude/latitude map.

  std::array<Rim, 4> rims;  // Their runs name nodes.
  Findings findings;        // The edges between classes, and the no-data.
};

// The quicker of the two signs of noise.
[[nodiscard]] bool has_too_many_runs(const Cells& cells);

// Nothing if the cells are close to noise, unless it `takes_noise`.
[[nodiscard]] std::optional<Graph> graph_of(Cells cells, const Ground* ground,
                                            bool takes_noise = false);

}  // namespace patchcensus::fold
