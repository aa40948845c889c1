// Lists all the ways in which a job can join the nodes of one pocket.
//
//                 Piece     in        out
//     a b c       a         a         b         From each node, a piece grows as far as its
//                 a b       a, b      c         condition says. At a neighbour whose class is still
//                 a b c     a, b, c             undecided, it tries both `out` and `in`. A piece
//                 b         b         a, c      that reaches an earlier node is dropped, since it
//                 b c       b, c      a         was found from there.
//                 c         c         b
#pragma once

#include "index/build/pockets.h"
#include "index/format.h"

namespace patchcensus::fold {

// A set of a pocket's nodes, or of the hubs around it.
using Bits = uint64_t;

void for_each_bit(Bits bits, auto take) {
  for (; bits != 0; bits &= bits - 1) take(static_cast<uint32_t>(std::countr_zero(bits)));
}

// A Mask with only the bits that matter to one pocket: corners first, and then its classes. Those
// are few enough that a table can have an entry for each such mask.
using LocalMask = uint8_t;
inline constexpr LocalMask local_corners = 1;
inline constexpr size_t local_masks = 2 << most_pocket_classes;

struct Neighbours {
  Bits nodes = 0;  // These two across a face.
  Bits hubs = 0;
  Bits corner_nodes = 0;
  Bits corner_hubs = 0;
};

// Nodes of a pocket that are joined to each other, and to no other of its nodes, in just the jobs
// where the condition holds.
struct Piece {
  Row sums;
  LocalMask in = 0;
  LocalMask out = 0;
  Bits members = 0;
  Neighbours near;
};

// One pocket after another, in numbers of its own.
class PocketPieces {
 public:
  struct Hub {
    uint32_t rank;
    uint32_t first;
    LocalMask class_bit;
  };
  // A link that leaves the pocket.
  struct HubLink {
    Row joining;
    uint8_t hub;
    LocalMask classes;  // Of both its ends.
  };

  // Requires: both outlive this.
  PocketPieces(const Graph& graph, const Hubs& all_hubs)
      : graph_(graph), all_hubs_(all_hubs), place_(graph.size(), no_place) {}

  // False if the pocket has too many pieces to be worth folding. Requires: `nodes` ascend.
  [[nodiscard]] bool list(std::span<const uint32_t> nodes);

  // In the order of their first cells.
  [[nodiscard]] std::span<const Piece> pieces() const { return pieces_; }

  // From the highest rank down.
  [[nodiscard]] std::span<const Hub> hubs() const { return {hubs_.data(), hub_count_}; }
  [[nodiscard]] std::span<const HubLink> hub_links() const {
    return {hub_links_.data(), hub_link_count_};
  }

  [[nodiscard]] Mask mask_of(LocalMask mask) const { return mask_of_[mask]; }

 private:
  static constexpr uint8_t no_place = UINT8_MAX;

  struct Member {
    Row sums;  // Without a key.
    uint32_t first;
    LocalMask class_bit;
    Neighbours near;
    std::array<Row, most_pocket_nodes> joining;  // For each of `near.nodes`.
  };

  LocalMask class_bit_of(uint32_t node);
  void sort_arcs(std::span<const uint32_t> nodes);
  void list_hubs();
  void link_members();
  void add_member(Piece& piece, uint32_t place) const;
  void grow(Piece piece, Bits in_nodes, Bits out_nodes, Bits earlier);

  struct OwnArc {
    const Arc* arc;
    uint32_t from;  // A member's place.
  };

  const Graph& graph_;
  const Hubs& all_hubs_;
  std::vector<uint8_t> place_;  // Of a node among the members, or among the hubs.
  std::vector<Member> members_ = std::vector<Member>(most_pocket_nodes);
  std::array<Hub, most_pocket_links> hubs_{};
  size_t hub_count_ = 0;
  std::array<OwnArc, most_pocket_links + 1> outer_arcs_{};
  std::array<HubLink, most_pocket_links> hub_links_{};
  size_t hub_link_count_ = 0;
  std::vector<OwnArc> inner_arcs_ = std::vector<OwnArc>(most_pocket_nodes * most_arcs_of_folded);
  size_t inner_arc_count_ = 0;
  std::vector<Piece> pieces_;

  size_t masks_ = 0;  // Those that the classes met so far can form.
  std::array<Mask, local_masks> mask_of_{0, corners};
  std::array<LocalMask, rare_bit> bit_of_class_{};
  std::array<Bits, local_masks> members_of_bit_{};
};

}  // namespace patchcensus::fold
