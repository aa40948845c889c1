#include "tables/network.h"

#include "grid/disjoint_sets.h"
#include "grid/seam_walk.h"
#include "merge/merge.h"

namespace patchcensus::tables {
namespace {

template <class Item>
void move_to_end(std::vector<Item>&& from, std::vector<Item>& to) {
  if (from.size() > to.size()) std::swap(from, to);
  to.insert(to.end(), from.begin(), from.end());
  from = std::vector<Item>();
}

using Rims = std::array<Rim, 4>;

// Returns the rims of `more`, with its hubs' new numbers.
Rims append(Network more, Network& all) {
  const auto offset = static_cast<uint32_t>(all.gains.size());
  all.hubs.open.insert(all.hubs.open.end(), more.hubs.open.begin(), more.hubs.open.end());
  std::ranges::move(more.gains, std::back_inserter(all.gains));
  for (const HubLink& link : more.links)
    all.links.push_back({link.in, offset + link.a, offset + link.b});
  for (Rim& rim : more.hubs.rims) {
    for (RimRun& run : rim) run.patch += run.patch == no_patch ? 0 : offset;
  }
  return std::move(more.hubs.rims);
}

// Links the hubs that face each other across a seam, which is upright or else lies above `row`.
void link_across(const Rim& near, const Rim& far, bool upright, int64_t row, const Frame& frame,
                 Network& all, Findings& findings) {
  const auto group_of = [&](uint32_t hub) {
    return hub == no_patch ? no_data : all.hubs.open[hub].code;
  };
  const auto link = [&](uint32_t a, uint32_t b, Mask rule) -> Mask {
    if (a == no_patch || b == no_patch) return 0;
    const Mask in = bit_of(group_of(a)) | bit_of(group_of(b)) | rule;
    return all.links.emplace_back(HubLink{in, a, b}).in;
  };
  const auto along = [&](uint32_t a, uint32_t b, uint64_t faces) {
    const Uint128 length = frame.length(row, faces, upright);
    findings.add_edge(group_of(a), group_of(b), faces, upright, length);
    const Term counted_twice{link(a, b, 0), 0, 2 * faces, upright ? 2 * faces : 0, 0, 2 * length};
    if (std::has_single_bit(counted_twice.in)) {
      counted_twice.negated().add_to(all.hubs.open[a]);
    } else if (counted_twice.in != 0) {
      all.gains[a].terms.push_back(counted_twice.negated());
    }
    if (upright) row += static_cast<int64_t>(faces);
  };
  walk_seam(near, far, along, [&](uint32_t a, uint32_t b, uint32_t next_a, uint32_t next_b) {
    link(a, next_b, corners);
    link(next_a, b, corners);
  });
}

// Fills `both`, whose hubs are not yet united, and returns the rims of each half.
std::array<Rims, 2> put_side_by_side(Network first, Network second, const Frame& frame,
                                     Network& both, Findings& findings) {
  const Rect a = first.hubs.rect;
  const Rect b = second.hubs.rect;
  const Side near = a.row == b.row ? east : south;
  const Side far = near == east ? west : north;
  both.hubs.rect = {a.col, a.row, b.end_col() - a.col, b.end_row() - a.row};
  std::array<Rims, 2> rims{append(std::move(first), both), append(std::move(second), both)};
  link_across(rims[0][near], rims[1][far], near == east, b.row, frame, both, findings);
  for (const Side side : all_sides) {
    Rim& rim = both.hubs.rims[side];
    if (side != near) rim = rims[0][side];
    if (side != far) rim.insert(rim.end(), rims[1][side].begin(), rims[1][side].end());
  }
  return rims;
}

// Makes one hub of those that are linked in every job.
Network united(Network pieces) {
  DisjointSets sets;
  sets.reset(pieces.gains.size());
  for (const HubLink& link : pieces.links) {
    if (std::has_single_bit(link.in)) sets.unite(link.a, link.b);
  }
  Network all{.hubs = {pieces.hubs.rect}};
  std::vector<uint32_t> hub_of(pieces.gains.size());
  for (uint32_t piece = 0; piece < hub_of.size(); ++piece) {
    if (sets.parent(piece) == piece) {
      hub_of[piece] = static_cast<uint32_t>(all.gains.size());
      all.hubs.open.push_back(pieces.hubs.open[piece]);
      all.gains.push_back(std::move(pieces.gains[piece]));
      continue;
    }
    const uint32_t hub = hub_of[piece] = hub_of[sets.parent(piece)];
    add_piece(pieces.hubs.open[piece], all.hubs.open[hub]);
    move_to_end(std::move(pieces.gains[piece].terms), all.gains[hub].terms);
    move_to_end(std::move(pieces.gains[piece].firsts), all.gains[hub].firsts);
  }
  all.links = std::move(pieces.links);
  for (HubLink& link : all.links) link = {link.in, hub_of[link.a], hub_of[link.b]};
  std::erase_if(all.links, [](const HubLink& link) { return link.a == link.b; });
  for (const Side side : all_sides) {
    for (const auto [length, piece] : pieces.hubs.rims[side])
      extend(all.hubs.rims[side], {length, piece == no_patch ? no_patch : hub_of[piece]});
  }
  return all;
}

// The hubs on its rim, which add nothing to any patch. Each keeps its sizes and loses them by a
// term, since hubs take their turns by their perimeters.
Network bare_rim_of(const Network& inside) {
  Network rim{.hubs = inside.hubs};
  Findings others;
  close_enclosed_patches(rim.hubs, others);
  for (const Patch& hub : rim.hubs.open)
    rim.gains.push_back({{Term::of(bit_of(hub.code), hub).negated()}});
  return rim;
}

// Links each hub on the rim of `all` to the one that stands for it in `outside`.
void lay_over(Network outside, Network& all) {
  const Rims rims = append(std::move(outside), all);
  const auto same = [&](uint32_t own, uint32_t other, uint32_t /*faces*/) {
    if (own != no_patch) all.links.push_back({bit_of(all.hubs.open[own].code), own, other});
  };
  for (const Side side : all_sides) {
    if (!rims[side].empty()) walk_seam(all.hubs.rims[side], rims[side], same, [](auto...) {});
  }
}

Network folded(Network pieces) {
  Network all = united(std::move(pieces));
  fold_away(all, nullptr);
  return all;
}

}  // namespace

uint64_t Network::memory_bytes() const {
  uint64_t bytes = gains.size() * (sizeof(Patch) + sizeof(Gains)) + links.size() * sizeof(HubLink);
  for (const Gains& each : gains)
    bytes += each.terms.capacity() * sizeof(Term) + each.firsts.capacity() * sizeof(First);
  return bytes;
}

Network join(Network first, Network second, const Frame& frame, Findings& findings) {
  Network both;
  put_side_by_side(std::move(first), std::move(second), frame, both, findings);
  return united(std::move(both));
}

Network join_round_the_earth(Network whole, const Frame& frame, Findings& findings) {
  if (!frame.wraps) return whole;
  const Rims rims = std::exchange(whole.hubs.rims, {});
  link_across(rims[east], rims[west], true, frame.bounds.row, frame, whole, findings);
  return united(std::move(whole));
}

Network outside_of_landscape(const Network& inside, const Frame& frame) {
  Network outside = bare_rim_of(inside);
  const Rims& rims = outside.hubs.rims;
  Findings unused;
  link_across(rims[east], rims[west], true, frame.bounds.row, frame, outside, unused);
  return folded(std::move(outside));
}

Network outside_of_half(const Network& first, const Network& second, size_t half,
                        const Network& outside_of_both, const Frame& frame) {
  Network all;
  Findings unused;
  auto rims = put_side_by_side(half == 0 ? bare_rim_of(first) : first,
                               half == 1 ? bare_rim_of(second) : second, frame, all, unused);
  lay_over(outside_of_both, all);
  all.hubs.rect = (half == 0 ? first : second).hubs.rect;
  all.hubs.rims = std::move(rims[half]);
  return folded(std::move(all));
}

Network with_outside(Network inside, const Network& outside) {
  lay_over(outside, inside);
  Network all = folded(std::move(inside));
  for (size_t hub = 0; hub < all.gains.size(); ++hub) {
    std::erase_if(all.gains[hub].terms, [&](const Term& term) {
      if (std::has_single_bit(term.in)) term.add_to(all.hubs.open[hub]);
      return std::has_single_bit(term.in);
    });
  }
  return all;
}

Summary summary_of(const Network& network, std::span<const Code> code_of_group, const Frame& frame,
                   Findings& findings) {
  // A table of groups that never merge has no records, and may have more groups than a mask.
  std::array<Mask, max_classes> merged_with{};
  for (size_t a = 0; a < code_of_group.size() && code_of_group.size() <= most_groups_merged; ++a) {
    if (code_of_group[a] == no_data) continue;
    merged_with[a] = frame.rule == Connectivity::eight ? corners : 0;
    for (Code b = 0; b < std::ssize(code_of_group); ++b)
      merged_with[a] |= code_of_group[a] == code_of_group[b] ? bit_of(b) : 0;
  }
  const std::vector<Patch>& hubs = network.hubs.open;
  DisjointSets sets;
  sets.reset(hubs.size());
  for (const HubLink& link : network.links) {
    if (is_within(link.in, merged_with[hubs[link.a].code])) sets.unite(link.a, link.b);
  }
  Summary summary{.rect = network.hubs.rect};
  std::vector<uint32_t> patch_of_hub(hubs.size(), no_patch);
  for (uint32_t hub = 0; hub < hubs.size(); ++hub) {
    Patch piece = hubs[hub];
    const Mask merged = merged_with[piece.code];
    if ((piece.code = code_of_group[piece.code]) == no_data) continue;
    for (const Term& term : network.gains[hub].terms) {
      if (is_within(term.in, merged)) term.add_to(piece);
    }
    for (const First& first : network.gains[hub].firsts) {
      if (is_within(first.in, merged)) piece.first = std::min(piece.first, first.place);
    }
    if (sets.parent(hub) == hub) {
      patch_of_hub[hub] = static_cast<uint32_t>(summary.open.size());
      summary.open.push_back(piece);
    } else {
      add_piece(piece, summary.open[patch_of_hub[hub] = patch_of_hub[sets.parent(hub)]]);
    }
  }
  for (const Side side : all_sides) {
    for (const RimRun& run : network.hubs.rims[side]) {
      extend(summary.rims[side],
             {run.length_cells, run.patch == no_patch ? no_patch : patch_of_hub[run.patch]});
    }
  }
  drop_outer_rims(summary, frame, findings);
  close_enclosed_patches(summary, findings);
  return summary;
}

}  // namespace patchcensus::tables
