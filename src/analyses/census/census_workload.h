// A census as tasks. A task's answer is its region's summary, the totals of the patches closed
// within it, and the names of the parts of the patch table that hold those patches.
#pragma once

#include "census/job.h"
#include "exec/workload.h"
#include "packed/packed_map.h"

namespace patchcensus {

struct CensusAnswer {
  Summary summary;
  Totals totals;
  std::vector<TablePart> table;
};

[[nodiscard]] std::string encode(const CensusAnswer& answer);

// Fails unless it is well formed, and its cells and faces are conserved.
[[nodiscard]] Result<CensusAnswer> decode_census_answer(std::string_view bytes, const Frame& frame);

// The costs depend on the map alone, so every job finds the same shards.
[[nodiscard]] Territory census_territory(const std::shared_ptr<const PackedMap>& map,
                                         const Rect& bounds, const PlanSettings& plan);

[[nodiscard]] Result<std::shared_ptr<const Workload>> census_workload(
    const CensusOrder& order, Job job, std::shared_ptr<const PackedMap> map,
    std::shared_ptr<Store> store);

}  // namespace patchcensus
