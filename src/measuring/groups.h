// Groups: the patches of a class that are joined across gaps of up to some distance.
//
//     . . F . f | . g      A rectangle keeps the runs that a cell outside it may be near to, less
//     F . . . . | . .      those that their own group hides. Here f hides the F in its row from
//     . . . . . | . g      the east, if the two are one group: whatever is near that F is nearer f.
//
// So a summary follows the rim, however wide the gap is. A group is closed once it has no such run
// and no open patch. journal/gaps.md has the proof for the round Earth.
#pragma once

#include "measuring/near_runs.h"
#include "measuring/tile_pieces.h"
#include "merge/hand_down.h"

namespace patchcensus {

struct OpenGroups {
  // By ascending first cell. No tiling changes this list, so facts can be handed down by it.
  std::vector<PatchGroup> groups;
  std::vector<uint32_t> of_open_patch;  // For each of the summary's.
  std::map<Code, GroupRuns> rims;       // In row-major order. Each run's member is its group.
};

struct Grouped {
  OpenGroups open;
  std::vector<PatchGroup> closed;

  // For each piece of a tile, or each open group of the halves in turn. The numbers run through the
  // open groups, and on through the closed ones.
  std::vector<uint32_t> of_member;
};

// Requires: the pieces still have their own names.
[[nodiscard]] Grouped group_tile(const TilePieces& pieces, std::span<const Patch> open,
                                 std::span<const Patch> closed, const MeasureContext& job);

// `parts` has an item for each of the halves that made `joined`.
[[nodiscard]] Grouped merge_groups(std::span<const OpenGroups* const> parts, const Joined& joined,
                                   const MeasureContext& job);

void write(Writer& out, const OpenGroups& open);
[[nodiscard]] OpenGroups read_open_groups(Reader& in, const Summary& summary);

}  // namespace patchcensus
