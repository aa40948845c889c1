#include "index/build/fates.h"

namespace patchcensus::fold {
namespace {

// Bit `other` of supersets[mask] is set if `other` has all the bits of `mask`.
constexpr auto supersets = [] {
  std::array<Uint128, local_masks> table{};
  for (size_t mask = 0; mask < local_masks; ++mask) {
    for (size_t other = 0; other < local_masks; ++other) {
      table[mask] |= Uint128{(mask & ~other) == 0} << other;
    }
  }
  return table;
}();

}  // namespace

void FateFiler::file() {
  const auto hubs = pocket_.hubs();
  linked_.assign(hubs.size() * hubs.size(), 0);
  for (const Piece& piece : pocket_.pieces()) {
    file_closed(piece);
    give_to_hubs(piece);
  }
  // A node and a hub whose classes are merged are one patch, whichever hub the node was given to.
  for (const auto& link : pocket_.hub_links()) {
    add_term(link.hub, link.classes, link.joining.with_key(1));
  }
  for (const size_t slot : std::span(used_slots_).first(std::exchange(slots_used_, 0))) {
    Row row = std::exchange(terms_[slot], {});
    row.key = hubs[slot / local_masks].rank;
    if (!row.is_zero()) records_.add_term(pocket_.mask_of(slot % local_masks), row);
  }
}

LocalMask FateFiler::classes_of(Bits hubs) const {
  LocalMask classes = 0;
  for_each_bit(hubs, [&](uint32_t hub) { classes |= pocket_.hubs()[hub].class_bit; });
  return classes;
}

// Files the piece as a closed patch. If it meets some hubs only at a corner, it is closed under two
// conditions: in a 4-way job, or in an 8-way job that does not merge it with those hubs.
void FateFiler::file_closed(const Piece& piece) {
  const auto file = [&](LocalMask in, LocalMask out) {
    closed_.add({pocket_.mask_of(in), pocket_.mask_of(out)}, piece.sums);
  };
  const LocalMask out = piece.out | classes_of(piece.near.hubs);
  if ((out & piece.in) != 0) return;
  const LocalMask at_corners = classes_of(piece.near.corner_hubs) & ~out;
  if (at_corners == 0 || (out & local_corners) != 0) return file(piece.in, out);
  if ((piece.in & local_corners) == 0) file(piece.in, out | local_corners);
  if ((piece.in & at_corners) == 0) file(piece.in | local_corners, out | at_corners);
}

void FateFiler::give_to_hubs(const Piece& piece) {
  struct Join {
    uint8_t hub;
    LocalMask needs;
  };
  const auto hubs = pocket_.hubs();
  std::array<Join, most_pocket_links> joins;
  size_t count = 0;
  for_each_bit(piece.near.hubs, [&](uint8_t hub) { joins[count++] = {hub, hubs[hub].class_bit}; });
  for_each_bit(piece.near.corner_hubs & ~piece.near.hubs, [&](uint8_t hub) {
    joins[count++] = {hub, static_cast<LocalMask>(hubs[hub].class_bit | local_corners)};
  });
  const std::array signed_sums{piece.sums.with_key(1), piece.sums.with_key(1).negated()};
  LocalMask out = piece.out;  // It gains the classes of the hubs that came before.
  for (size_t i = 0; i < count; ++i) {
    const auto [hub, needs] = joins[i];
    if ((needs & out) != 0) continue;
    const LocalMask in = piece.in | needs;
    LocalMask subset = 0;
    do {
      add_term(hub, in | subset, signed_sums[__builtin_parity(subset)]);
      subset = (subset - out) & out;  // The next subset of `out`, and at the end zero.
    } while (subset != 0);

    // A hub's new first cell and a link between hubs stay true if the piece gains more nodes, so
    // their conditions need no `out`.
    if (piece.sums.key < hubs[hub].first && is_new(hub, hub, in)) {
      records_.add_first(pocket_.mask_of(in), {hubs[hub].rank, piece.sums.key});
    }
    for (const Join& other : std::span(joins).subspan(i + 1, count - i - 1)) {
      if ((other.needs & out) == 0 && is_new(hub, other.hub, in | other.needs)) {
        records_.add_link(pocket_.mask_of(in | other.needs),
                          {hubs[hub].rank, hubs[other.hub].rank});
      }
    }
    if ((needs & piece.in & ~local_corners) != 0) return;  // No later hub can be the first.
    out |= needs & ~local_corners;
  }
}

// False if these hubs have been linked under a subset of `in`. For one hub, false if it has been
// given a first cell under such a subset, which was no later one.
bool FateFiler::is_new(size_t hub, size_t other_hub, LocalMask in) {
  Uint128& known =
      linked_[std::min(hub, other_hub) * pocket_.hubs().size() + std::max(hub, other_hub)];
  return (std::exchange(known, known | supersets[in]) >> in & 1) == 0;
}

// Until a slot is filed, its key counts its terms. Requires: the key of `term` is 1.
void FateFiler::add_term(size_t hub, LocalMask in, const Row& term) {
  const size_t slot = hub * local_masks + in;
  used_slots_[slots_used_] = static_cast<uint16_t>(slot);
  slots_used_ += terms_[slot].key == 0 ? 1 : 0;
  terms_[slot].add(term);
}

}  // namespace patchcensus::fold
