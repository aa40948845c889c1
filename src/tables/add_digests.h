#pragma once

#include "tables/grouping.h"

namespace patchcensus::tables {

// Takes the last round of digest_of (metrics/totals.h) for each patch and each code, and adds it to
// that code's digest. `mixed` is what the round takes, less the code.
void add_digests(std::span<const uint64_t> mixed, const DigestCodes& codes,
                 std::array<uint64_t, digests_kept>& digests);

}  // namespace patchcensus::tables
