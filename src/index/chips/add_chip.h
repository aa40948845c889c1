// From a whole chip's graph to its pieces, without the cells.
#pragma once

#include "index/chips/scan_chip.h"

namespace patchcensus {

// Adds to `pieces` what scan_chip would, though cut up otherwise. False if the chip is malformed.
// Requires: it has a graph.
[[nodiscard]] bool add_chip(const Chip& chip, const ClassNumbers& numbers, const ChipPlace& place,
                            Connectivity rule, Pieces& pieces, ChipRims& rims);

// The same for a chip that one class, or no-data, fills.
void add_filled_chip(uint8_t class_number, const ChipPlace& place, Pieces& pieces, ChipRims& rims);

}  // namespace patchcensus
