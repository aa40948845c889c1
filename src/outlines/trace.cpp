#include "outlines/trace.h"

#include <algorithm>

namespace patchcensus {
namespace {

constexpr uint32_t none = UINT32_MAX;

// A pinch has two. Vertices 2k and 2k + 1 are the ends of a level edge.
struct Vertex {
  Place place = 0;
  uint32_t partner = none;  // The other end of its upright edge.

  // If the patch lies west of the edge below this corner: the top of the next edge further west.
  uint32_t west = none;

  uint32_t mark = none;  // The number of its ring, or later of its polygon.
};

// Keeps its memory from patch to patch.
class Tracer {
 public:
  std::optional<Outline> trace(const Corners& corners) {
    if (!make_vertices(corners) || !join_upright_edges()) return std::nullopt;
    if (!pinches_.empty()) choose_turns();
    return gather_rings();
  }

 private:
  struct Pinch {
    uint32_t vertex = 0;  // The first of its two, which ends the edge from the west.
    int64_t sign = 0;
  };

  bool make_vertices(const Corners& corners) {
    vertices_.clear();
    pinches_.clear();
    for (const auto& [place, sign] : corners) {
      if (std::abs(sign) > 1) {
        if (vertices_.size() % 2 == 0) return false;
        pinches_.push_back({static_cast<uint32_t>(vertices_.size()), sign});
        vertices_.push_back({place});
      }
      vertices_.push_back({place});
    }
    return true;
  }

  // It sweeps down the rows. A pinch's first vertex gets the edge from above.
  bool join_upright_edges() {
    const auto col_at = [&](uint32_t vertex) { return col_of(vertices_[vertex].place); };
    above_.clear();
    for (uint32_t at = 0; at < vertices_.size(); std::swap(above_, below_)) {
      below_.clear();
      auto edge = above_.begin();
      const int64_t row = row_of(vertices_[at].place);
      for (; at < vertices_.size() && row_of(vertices_[at].place) == row; ++at) {
        while (edge != above_.end() && col_at(*edge) < col_at(at)) below_.push_back(*edge++);
        if (edge != above_.end() && col_at(*edge) == col_at(at)) {
          join(*edge++, at);
          continue;
        }
        if (below_.size() % 2 == 1) vertices_[at].west = below_.back();
        below_.push_back(at);
      }
      if (at % 2 == 1) return false;
      below_.insert(below_.end(), edge, above_.end());
    }
    return above_.empty() && std::ranges::all_of(pinches_, [&](const Pinch& pinch) {
             return vertices_[pinch.vertex].partner < pinch.vertex;
           });
  }

  // First all rings turn round cells. One that then passes a pinch twice has joined one piece.
  void choose_turns() {
    for (const Pinch& pinch : pinches_) {
      if (pinch.sign < 0) turn_the_other_way(pinch);
    }
    for (uint32_t start = 0; start < vertices_.size(); start += 2) {
      if (vertices_[start].mark == none) walk(start, [&](Vertex& each) { each.mark = start; });
    }
    for (const Pinch& pinch : pinches_) {
      const uint32_t at = pinch.vertex;
      if (vertices_[at].mark == vertices_[at + 1].mark) turn_the_other_way(pinch);
    }
    for (Vertex& vertex : vertices_) vertex.mark = none;
  }

  // A ring is a hole if the patch lies west of its first edge. The next edge further west then
  // belongs to the same polygon, and its ring has started earlier.
  Outline gather_rings() {
    Outline outline;
    for (uint32_t start = 0; start < vertices_.size(); start += 2) {
      if (vertices_[start].mark != none) continue;
      const bool is_hole = vertices_[start].west != none;
      const uint32_t polygon = is_hole ? polygon_of_edge_below(vertices_[start].west)
                                       : static_cast<uint32_t>(outline.size());
      if (!is_hole) outline.emplace_back();
      ring_.clear();
      walk(start, [&](Vertex& each) {
        each.mark = polygon;
        ring_.push_back(each.place);
      });
      if (is_hole) std::reverse(ring_.begin() + 1, ring_.end());
      outline[polygon].push_back(ring_);
    }
    return outline;
  }

  // At a pinch, that edge may have passed to the other vertex.
  [[nodiscard]] uint32_t polygon_of_edge_below(uint32_t top) const {
    return vertices_[vertices_[top].partner > top ? top : top - 1].mark;
  }

  void walk(uint32_t start, auto visit) {
    uint32_t at = start;
    do {
      const uint32_t partner = vertices_[at].partner;
      visit(vertices_[at]);
      visit(vertices_[partner]);
      at = partner ^ 1;
    } while (at != start);
  }

  void join(uint32_t a, uint32_t b) {
    vertices_[a].partner = b;
    vertices_[b].partner = a;
  }

  void turn_the_other_way(const Pinch& pinch) {
    const uint32_t of_first = vertices_[pinch.vertex].partner;
    join(pinch.vertex, vertices_[pinch.vertex + 1].partner);
    join(pinch.vertex + 1, of_first);
  }

  std::vector<Vertex> vertices_;
  std::vector<Pinch> pinches_;
  std::vector<uint32_t> above_;  // The tops of the edges that reach a row, from west to east.
  std::vector<uint32_t> below_;  // And of those that leave it.
  CornerRing ring_;
};

}  // namespace

std::optional<Outline> trace_outline(const Corners& corners) {
  constexpr size_t few_corners = 1 << 12;  // No thread should keep the memory of a large patch.
  thread_local Tracer for_small_patches;
  return corners.size() <= few_corners ? for_small_patches.trace(corners) : Tracer().trace(corners);
}

}  // namespace patchcensus
