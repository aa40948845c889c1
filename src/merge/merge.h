// Joins the summaries of two rectangles that share a whole side.
//
//     F F | F .     Each side has counted its faces on the seam as perimeter. Where forest
//     . F | . .     meets forest they are not: 8 + 4 - 2 = 10.
//
// Because the side is shared whole, every pair of diagonal neighbours across it lies along the
// seam. The point where four tiles meet needs no case of its own.
#pragma once

#include "grid/summary.h"

namespace patchcensus {

// A pure function of its inputs, so a retry can stand in for a lost attempt. Time and memory follow
// the rims. Requires: `first` lies directly west or north of `second`.
[[nodiscard]] Summary merge(const Summary& first, const Summary& second, const Frame& frame,
                            Findings& findings);

// The faces between the two still count.
void add_piece(const Patch& piece, Patch& patch);

struct Joined {
  Summary summary;

  // For the first's open patches, and then the second's. The numbers run through the summary's open
  // patches, and on through those that this merge has closed.
  std::vector<uint32_t> patch_of_piece;

  // Only a scout of groups sets these (measuring/measurer.h). They count the groups that it has
  // listed among the first's pieces, and among the summary's open patches.
  size_t groups_of_first = 0;
  size_t open_groups = 0;
};

// The same, with what became of each piece.
[[nodiscard]] Joined join_pieces(const Summary& first, const Summary& second, const Frame& frame,
                                 Findings& findings);

// The last merge of a landscape that wraps round the Earth: it joins the summary's eastern rim to
// its own western rim, which closes every patch that is left. Each open patch is one piece.
// Requires: `whole` is the summary of all of the frame's bounds.
[[nodiscard]] Joined join_antimeridian(const Summary& whole, const Frame& frame,
                                       Findings& findings);

}  // namespace patchcensus
