#include "index/build/pieces.h"

namespace patchcensus::fold {

constexpr size_t most_pieces_per_node = 8;

bool PocketPieces::list(std::span<const uint32_t> nodes) {
  masks_ = 2;
  list_hubs(nodes);
  list_members(nodes);
  pieces_.clear();
  for (uint32_t place = 0; place < nodes.size(); ++place) {
    Piece piece{.sums = {graph_.nodes[nodes[place]].key}, .in = members_[place].class_bit};
    add_member(piece, place);
    grow(piece, members_[place].alike, 0, (Bits{1} << place) - 1);
    if (pieces_.size() > most_pieces_per_node * nodes.size()) return false;
  }
  return true;
}

// A class gets the next free bit when it is first met.
LocalMask PocketPieces::class_bit_of(uint32_t node) {
  const Mask mask = bit_of(graph_.class_of[node]);
  LocalMask& bit = bit_of_class_[graph_.class_of[node]];
  if ((mask_of_[masks_ - 1] & mask) == 0) {
    for (size_t i = 0; i < masks_; ++i) mask_of_[masks_ + i] = mask_of_[i] | mask;
    bit = static_cast<LocalMask>(masks_);
    members_of_bit_[bit] = 0;
    masks_ *= 2;
  }
  return bit;
}

void PocketPieces::list_hubs(std::span<const uint32_t> nodes) {
  hubs_.clear();
  for (const uint32_t node : nodes) {
    for (const Graph::Arc& arc : graph_.arcs_of(node)) {
      if (!is_hub(arc.to)) continue;
      const uint32_t rank = graph_.rank_of[arc.to];
      if (std::ranges::find(hubs_, rank, &Hub::rank) == hubs_.end()) hubs_.push_back({rank});
    }
  }
  std::ranges::sort(hubs_, std::greater(), &Hub::rank);
  for (uint8_t place = 0; Hub & hub : hubs_) {
    const uint32_t node = graph_.by_rank[hub.rank];
    place_[node] = place++;
    hub.first = graph_.nodes[node].key;
    hub.class_bit = class_bit_of(node);
  }
}

void PocketPieces::list_members(std::span<const uint32_t> nodes) {
  for (uint8_t place = 0; const uint32_t node : nodes) {
    members_of_bit_[class_bit_of(node)] |= Bits{1} << place;
    place_[node] = place++;
  }
  members_.clear();
  for (const uint32_t node : nodes) {
    Neighbours near;
    for (const Graph::Arc& arc : graph_.arcs_of(node)) {
      Bits& by_face = is_hub(arc.to) ? near.hubs : near.nodes;
      Bits& by_corner = is_hub(arc.to) ? near.corner_hubs : near.corner_nodes;
      (graph_.links[arc.link].faces > 0 ? by_face : by_corner) |= Bits{1} << place_[arc.to];
    }
    const LocalMask bit = class_bit_of(node);
    members_.push_back({node, bit, members_of_bit_[bit], near});
  }
}

void PocketPieces::add_member(Piece& piece, uint32_t place) const {
  const Member& member = members_[place];
  piece.sums.add(graph_.nodes[member.node]);
  if ((member.near.nodes & piece.members) != 0) {
    for (const Graph::Arc& arc : graph_.arcs_of(member.node)) {
      if (!is_hub(arc.to) && (piece.members >> place_[arc.to] & 1) != 0) {
        piece.sums.remove_faces_of(graph_.links[arc.link]);
      }
    }
  }
  piece.members |= Bits{1} << place;
  piece.near.nodes |= member.near.nodes;
  piece.near.hubs |= member.near.hubs;
  piece.near.corner_nodes |= member.near.corner_nodes;
  piece.near.corner_hubs |= member.near.corner_hubs;
}

// `in_nodes` and `out_nodes` are the members whose classes the piece's condition has decided.
// Corners are decided last, as they seldom matter once the classes are.
void PocketPieces::grow(Piece piece, Bits in_nodes, Bits out_nodes, Bits earlier) {
  const auto within_reach = [&] {
    const Bits at_corners = (piece.in & local_corners) != 0 ? piece.near.corner_nodes : 0;
    return (piece.near.nodes | at_corners) & ~piece.members & ~out_nodes;
  };
  for (;;) {
    while (const Bits joined = within_reach() & in_nodes) {
      if ((joined & earlier) != 0) return;
      for_each_bit(joined, [&](uint32_t place) { add_member(piece, place); });
    }
    LocalMask undecided = local_corners;
    Bits its_nodes = 0;
    if (const Bits next = within_reach()) {
      undecided = members_[std::countr_zero(next)].class_bit;
      its_nodes = members_[std::countr_zero(next)].alike;
    } else if ((piece.out & local_corners) != 0 ||
               (piece.near.corner_nodes & ~piece.members & ~out_nodes) == 0) {
      return pieces_.push_back(piece);
    }
    piece.out ^= undecided;
    grow(piece, in_nodes, out_nodes | its_nodes, earlier);
    piece.out ^= undecided;
    piece.in |= undecided;
    in_nodes |= its_nodes;
  }
}

}  // namespace patchcensus::fold
