// True areas and lengths for a chip of a longitude/latitude map.
#pragma once

#include "index/chips/scan_chip.h"

namespace patchcensus {

// For the `labels` pieces that `scan` has just put after the last of `pieces`, and their upright
// edges.
void add_chip_true_sizes(const ChipScan& scan, size_t labels, const StripGround& ground,
                         Pieces& pieces);

}  // namespace patchcensus
