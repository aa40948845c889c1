// From the pieces of a rectangle to its patches.
#pragma once

#include "grid/patch_batch.h"
#include "index/chips/pieces.h"

namespace patchcensus {

// Makes the rims of `summary`, whose runs name pieces, name its open patches instead, and hands the
// other patches to `enclosed`. `codes` are by class number, and `origin` is the cell from which
// ChipPiece::first counts. False if a patch has sums that no cells could give.
[[nodiscard]] bool close_pieces(Pieces& pieces, std::span<const Code> codes, Place origin,
                                Summary& summary, Findings& findings, const BatchSink& enclosed);

}  // namespace patchcensus
