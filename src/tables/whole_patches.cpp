#include "tables/whole_patches.h"

#include "grid/seam_walk.h"
#include "merge/merge.h"

namespace patchcensus::tables {
namespace {

Summary with_wholes(const Summary& pieces, std::span<const uint32_t> whole_of_piece,
                    const std::vector<Patch>& wholes) {
  Summary summary{pieces.rect, wholes};
  for (const Side side : all_sides) {
    for (const auto [length, piece] : pieces.rims[side])
      extend(summary.rims[side], {length, piece == no_patch ? no_patch : whole_of_piece[piece]});
  }
  Findings elsewhere;
  close_enclosed_patches(summary, elsewhere);
  return summary;
}

}  // namespace

Summary wholes_of_landscape(const Summary& all, const Frame& frame) {
  Findings findings;
  const Joined joined = join_antimeridian(all, frame, findings);
  return with_wholes(all, joined.patch_of_piece, findings.closed);
}

std::array<Summary, 2> wholes_of_halves(const Summary& first, const Summary& second,
                                        const Summary& wholes_of_both, const Frame& frame) {
  Findings findings;
  Joined joined = join_pieces(first, second, frame, findings);
  std::vector<uint32_t> whole_of_open(joined.summary.open.size());
  for (const Side side : all_sides) {
    if (joined.summary.rims[side].empty()) continue;
    const auto meet = [&](uint32_t open, uint32_t whole, uint32_t /*faces*/) {
      if (open != no_patch) whole_of_open[open] = whole;
    };
    walk_seam(joined.summary.rims[side], wholes_of_both.rims[side], meet, [](auto...) {});
  }
  std::vector<Patch> wholes = wholes_of_both.open;
  for (uint32_t& patch : joined.patch_of_piece) {
    patch = patch < whole_of_open.size()
                ? whole_of_open[patch]
                : static_cast<uint32_t>(patch - whole_of_open.size() + wholes.size());
  }
  wholes.insert(wholes.end(), findings.closed.begin(), findings.closed.end());
  const std::span<const uint32_t> of_pieces = joined.patch_of_piece;
  return {with_wholes(first, of_pieces, wholes),
          with_wholes(second, of_pieces.subspan(first.open.size()), wholes)};
}

}  // namespace patchcensus::tables
