// A labelled map as two passes over the same tree of tasks.
//
// The first is the census itself, in which each lead also stores its parts' summaries. In the
// second, each lead reads those and the labels on its own rim, and stores the labels on each part's
// rim before it publishes the parts. The leaves paint, and answer with the names of their pieces.
#pragma once

#include "census/job.h"
#include "exec/workload.h"
#include "packed/packed_map.h"

namespace patchcensus {

// The first pass. Requires: `census` is the workload of `order`, whose job asks for labels.
[[nodiscard]] std::shared_ptr<const Workload> before_painting(
    std::shared_ptr<const Workload> census, const CensusOrder& order, Job job,
    std::shared_ptr<const PackedMap> map, std::shared_ptr<Store> store);

[[nodiscard]] Result<std::shared_ptr<const Workload>> paint_workload(
    const PaintOrder& order, std::shared_ptr<const PackedMap> map, std::shared_ptr<Store> store);

}  // namespace patchcensus
