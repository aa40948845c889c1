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

// Files the hubs that the seam joins only if their groups are merged, or only at a corner. Those of
// `second` are numbered from `offset` on.
void link_across(const Summary& first, const Summary& second, uint32_t offset, const Frame& frame,
                 Network& both) {
  const bool upright = first.rect.row == second.rect.row;
  const auto mask_of = [&](uint32_t a, uint32_t b) -> Mask {
    if (a == no_patch || b == no_patch) return 0;
    return bit_of(first.open[a].code) | bit_of(second.open[b].code);
  };
  int64_t row = second.rect.row;
  const auto along = [&](uint32_t a, uint32_t b, uint64_t faces) {
    if (const Mask in = mask_of(a, b); std::popcount(in) == 2) {
      const Term counted_twice{
          in, 0, 2 * faces, upright ? 2 * faces : 0, 0, 2 * frame.length(row, faces, upright)};
      both.gains[a].terms.push_back(counted_twice.negated());
      both.links.push_back({in, a, offset + b});
    }
    if (upright) row += static_cast<int64_t>(faces);
  };
  const auto touch = [&](uint32_t a, uint32_t b) {
    if (const Mask in = mask_of(a, b); in != 0)
      both.links.push_back({static_cast<Mask>(in | corners), a, offset + b});
  };
  walk_seam(first.rims[upright ? east : south], second.rims[upright ? west : north], along,
            [&](uint32_t a, uint32_t b, uint32_t next_a, uint32_t next_b) {
              touch(a, next_b);
              touch(next_a, b);
            });
}

// A 4-way merge unites the hubs of one group. Those that it would close stay hubs.
Network with_hubs_merged(Network pieces, const Frame& frame, Findings& findings,
                         const auto& merge_hubs) {
  Frame four_way = frame;
  four_way.rule = Connectivity::four;
  Findings own;
  Joined joined = merge_hubs(four_way, own);
  findings.edges.insert(findings.edges.end(), own.edges.begin(), own.edges.end());
  Network both{.hubs = std::move(joined.summary), .links = std::move(pieces.links)};
  both.hubs.open.insert(both.hubs.open.end(), own.closed.begin(), own.closed.end());
  both.gains.resize(both.hubs.open.size());
  const std::vector<uint32_t>& hub_of = joined.patch_of_piece;
  for (size_t piece = 0; piece < pieces.gains.size(); ++piece) {
    move_to_end(std::move(pieces.gains[piece].terms), both.gains[hub_of[piece]].terms);
    move_to_end(std::move(pieces.gains[piece].firsts), both.gains[hub_of[piece]].firsts);
  }
  for (HubLink& link : both.links) link = {link.in, hub_of[link.a], hub_of[link.b]};
  return both;
}

}  // namespace

uint64_t Network::memory_bytes() const {
  uint64_t bytes = gains.size() * (sizeof(Patch) + sizeof(Gains)) + links.size() * sizeof(HubLink);
  for (const Gains& each : gains)
    bytes += each.terms.capacity() * sizeof(Term) + each.firsts.capacity() * sizeof(First);
  return bytes;
}

Network join(Network first, Network second, const Frame& frame, Findings& findings) {
  const auto offset = static_cast<uint32_t>(first.gains.size());
  Network pieces{.gains = std::move(first.gains), .links = std::move(first.links)};
  std::ranges::move(second.gains, std::back_inserter(pieces.gains));
  for (const HubLink& link : second.links)
    pieces.links.push_back({link.in, offset + link.a, offset + link.b});
  link_across(first.hubs, second.hubs, offset, frame, pieces);
  return with_hubs_merged(std::move(pieces), frame, findings, [&](const Frame& of, Findings& own) {
    return join_pieces(first.hubs, second.hubs, of, own);
  });
}

Network join_round_the_earth(Network whole, const Frame& frame, Findings& findings) {
  if (!frame.wraps) return whole;
  const Summary hubs = std::exchange(whole.hubs, {});
  link_across(hubs, hubs, 0, frame, whole);
  return with_hubs_merged(std::move(whole), frame, findings, [&](const Frame& of, Findings& own) {
    return join_antimeridian(hubs, of, own);
  });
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
