// Lets a job have the very regions of an earlier one, as "regions": "job:ID".
//
// The outlines that GET /v1/jobs/ID/regions gives are only for drawing: a disc has 64 corners
// there, and a polygon that was cut to fit the map's projection may no longer be valid. So the
// stored regions are read again. They are in cells, and so fit only a map on the same grid.
#pragma once

#include <optional>

#include "base/reserve.h"
#include "census/job.h"
#include "ledger/records.h"
#include "regions/region_set.h"
#include "store/store.h"

namespace patchcensus {

// What placing needs of a map's manifest, which for the planet has megabytes.
struct MapFacts {
  MapInfo info;
  std::vector<Code> classes;
  bool is_transposed = false;  // As in PackedMap.
  std::string grid_key;
};

// The ID, if the request's regions are those of a job. No set of regions can have such a name.
[[nodiscard]] std::optional<std::string> job_with_regions(const Json& request);

// This blocks. `job` is the new one, fitted to `map`, whose version that is.
[[nodiscard]] Result<RegionSet> read_earlier_regions(Store& store, const JobRecord& earlier,
                                                     const Job& job, const MapFacts& map,
                                                     const std::string& version,
                                                     const Reserve& reserve);

}  // namespace patchcensus
