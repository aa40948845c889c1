// A query that is cut by place, with all its layers in each task. So a leaf reads its part of a
// history once, and the query has as many tasks as one layer would.
#pragma once

#include "exec/workload.h"

namespace patchcensus {

// `passes` has the only pass of each layer, all over the same bounds and `regions`, which they
// hold, or which are null. A leaf runs them in the order of `turns`.
[[nodiscard]] std::shared_ptr<const Workload> layers_together(
    std::vector<std::shared_ptr<const Workload>> passes, std::vector<size_t> turns,
    const RegionSet* regions);

}  // namespace patchcensus
