// The slow, obvious twin of sieve.h. It holds the whole map in memory, and labels it plainly.
#pragma once

#include "edits/sieve.h"

namespace patchcensus {

[[nodiscard]] Result<std::shared_ptr<const CellSource>> plainly_sieved(const CellSource& map,
                                                                       const Sieve& sieve);

}  // namespace patchcensus
