// The whole patches on the rim of a rectangle, under one legend. They are kept as a summary of that
// rectangle whose open patches are whole, and so reach beyond it.
#pragma once

#include "grid/summary.h"

namespace patchcensus::tables {

// Only a landscape that wraps round the Earth has any.
[[nodiscard]] Summary wholes_of_landscape(const Summary& all, const Frame& frame);

// From the ordinary summaries of two halves. Requires: `first` lies directly west or north.
[[nodiscard]] std::array<Summary, 2> wholes_of_halves(const Summary& first, const Summary& second,
                                                      const Summary& wholes_of_both,
                                                      const Frame& frame);

}  // namespace patchcensus::tables
