// The slow, obvious twin of the Measurer, for `verify`. It holds the whole landscape in memory,
// finds each patch's cells by flood fill, and gives them to each measure's own twin.
#pragma once

#include "measuring/measure_set.h"

namespace patchcensus {

// `codes` are the landscape's, in row-major order, and `patches` are all of its patches.
[[nodiscard]] MeasuredRows measure_plainly(const MeasureSet& measures,
                                           const std::vector<Code>& codes,
                                           std::vector<Patch> patches);

}  // namespace patchcensus
