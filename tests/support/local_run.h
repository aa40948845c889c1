// Jobs on this machine, without the command line.
#pragma once

#include "analyses/run_locally.h"

namespace patchcensus {

// Requires: `map` outlives them.
inline Inputs inputs_of(const CellSource& map, Job job) {
  return {.job = std::move(job), .map = borrowed(map), .absent_classes = [] {
            return std::set<Code>();
          }};
}

inline Result<ResultDocument> run_regions(const CellSource& map, const Job& job,
                                          const RegionSet& set, int threads,
                                          const RegionHooks& hooks = {}) {
  Inputs inputs = inputs_of(map, job);
  inputs.regions = borrowed(set);
  inputs.sinks = {hooks.patches, hooks.batches};
  return run_locally(std::move(inputs), threads);
}

}  // namespace patchcensus
