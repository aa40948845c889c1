#pragma once

#include "census/job.h"
#include "regions/region_set.h"

namespace patchcensus {

// Each task of a ranking gets all its candidates. Any other job passes.
[[nodiscard]] inline Result<> check_candidates(const Job& job, const RegionSet& set) {
  constexpr size_t most_bytes = 16 << 20;
  if (!job.request.contains("to_class") || memory_bytes_of(set.regions()) <= most_bytes) return {};
  return fail(Problem::bad_input,
              "The candidates may take {} MiB, or about a million vertices; simplify them, or "
              "rank them in several jobs.",
              most_bytes >> 20);
}

}  // namespace patchcensus
