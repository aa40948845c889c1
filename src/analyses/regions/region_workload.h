// A census of regions as tasks, on the same plan as any other census of the map. A task's answer
// holds the regions that reach beyond its rectangle, and the index of the entries of those
// finished within it.
#pragma once

#include "census/region_surveyor.h"
#include "exec/workload.h"
#include "packed/packed_map.h"

namespace patchcensus {

struct RegionAnswer {
  RegionSummary summary;
  std::vector<TablePart> table;
  RegionEntries entries;
};

[[nodiscard]] std::string encode(const RegionAnswer& answer);

// Fails unless it is well formed, is for `rect`, and each open region's cells and faces are
// conserved.
[[nodiscard]] Result<RegionAnswer> decode_region_answer(std::string_view bytes, const Rect& rect,
                                                        const RegionSet& set, const MapInfo& map);

// Where a job's polygons lie in the store. The name holds the object's checksum.
[[nodiscard]] std::string region_set_key(const std::string& folder, uint64_t checksum);

[[nodiscard]] Result<std::shared_ptr<const Workload>> region_workload(
    const CensusOrder& order, Job job, std::shared_ptr<const PackedMap> map,
    std::shared_ptr<Store> store);

}  // namespace patchcensus
