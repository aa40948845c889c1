#include "index/build/pieces.h"

namespace patchcensus::fold {

constexpr size_t most_pieces_per_node = 8;

bool PocketPieces::list(std::span<const uint32_t> nodes) {
  masks_ = 2;
  sort_arcs(nodes);
  list_hubs();
  link_members();
  for (const uint32_t node : nodes) place_[node] = no_place;  // They may yet become hubs.
  pieces_.clear();
  for (uint32_t place = 0; place < nodes.size(); ++place) {
    const Member& member = members_[place];
    grow({member.sums.with_key(member.first), member.class_bit, 0, Bits{1} << place, member.near},
         members_of_bit_[member.class_bit], 0, (Bits{1} << place) - 1);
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

// Lists the members, and parts the arcs that leave the pocket from those within it. Each arc is
// written to both lists, which saves a branch.
void PocketPieces::sort_arcs(std::span<const uint32_t> nodes) {
  size_t outer = 0;
  size_t inner = 0;
  for (uint32_t place = 0; const uint32_t node : nodes) {
    Member& member = members_[place];
    const Row sums = graph_.nodes[node];
    member.sums = sums.with_key(0);
    member.first = sums.key;
    member.class_bit = class_bit_of(node);
    member.near = {};
    members_of_bit_[member.class_bit] |= Bits{1} << place;
    place_[node] = static_cast<uint8_t>(place);
    for (const Arc& arc : graph_.arcs_of(node)) {
      const size_t is_inner = all_hubs_.rank_of[arc.to] == Hubs::folded ? 1 : 0;
      outer_arcs_[outer] = inner_arcs_[inner] = {&arc, place};
      outer += 1 - is_inner;
      inner += is_inner;
    }
    ++place;
  }
  hub_link_count_ = outer;
  inner_arc_count_ = inner;
}

void PocketPieces::list_hubs() {
  const auto arcs = std::span(outer_arcs_).first(hub_link_count_);
  std::array<uint32_t, most_pocket_links> ranks;
  size_t count = 0;
  for (const auto& [arc, from] : arcs) {
    ranks[count] = all_hubs_.rank_of[arc->to];
    count += std::exchange(place_[arc->to], 0) == no_place ? 1 : 0;
  }
  // A hub's place is the number of higher ones. For so few, counting is quicker than sorting.
  for (const uint32_t rank : std::span(ranks).first(count)) {
    uint8_t place = 0;
    for (size_t i = 0; i < count; ++i) place += ranks[i] < rank ? 1 : 0;
    const auto [node, first] = all_hubs_.by_rank[rank];
    place_[node] = place;
    hubs_[place] = {rank, first, class_bit_of(node)};
  }
  hub_count_ = count;
  for (size_t i = 0; const auto& [arc, from] : arcs) {
    const uint8_t hub = place_[arc->to];
    Member& member = members_[from];
    member.near.hubs |= Bits{arc->faces > 0} << hub;
    member.near.corner_hubs |= Bits{arc->faces == 0} << hub;
    hub_links_[i++] = {graph_.joining(*arc), hub,
                       static_cast<LocalMask>(member.class_bit | hubs_[hub].class_bit)};
  }
  for (const auto& [arc, from] : arcs) place_[arc->to] = no_place;
}

void PocketPieces::link_members() {
  const auto arcs = std::span(inner_arcs_).first(inner_arc_count_);
  for (const auto& [arc, from] : arcs) members_[from].joining[place_[arc->to]] = {};
  for (const auto& [arc, from] : arcs) {
    const uint8_t other = place_[arc->to];
    Member& member = members_[from];
    member.near.nodes |= Bits{arc->faces > 0} << other;
    member.near.corner_nodes |= Bits{arc->faces == 0} << other;
    member.joining[other].add(graph_.joining(*arc));
  }
}

void PocketPieces::add_member(Piece& piece, uint32_t place) const {
  const Member& member = members_[place];
  piece.sums.add(member.sums);
  for_each_bit(member.near.nodes & piece.members,
               [&](uint32_t other) { piece.sums.add(member.joining[other]); });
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
      its_nodes = members_of_bit_[undecided];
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
