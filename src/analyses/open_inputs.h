// From a job and its maps to what its passes work on. `run` and the workers both begin here.
//
// A source that changes what a job sees of a map wraps that map, and the chain of them is made here
// and nowhere else. A wrapper passes on CellSource::imported, and hides the index where it differs.
#pragma once

#include "analyses/inputs.h"
#include "edits/edited_source.h"

namespace patchcensus {

using Maps = std::vector<std::shared_ptr<const CellSource>>;

// It is given the job once that has been fitted, and the first map as the job sees it.
using RegionsFor =
    std::function<Result<std::shared_ptr<const RegionSet>>(const Job& job, const CellSource& map)>;

// A job's edits, barriers and mask, on the grid of its maps.
struct OpenChanges {
  std::shared_ptr<const IndexedChanges> indexed;
  std::shared_ptr<const PlacedChanges> plain;  // For `verify` alone.
  std::vector<Overlay> overlays;
};

// Only a job that needs_placing asks. The map is as it measures it.
using ChangesFor = std::function<Result<OpenChanges>(const Job& job, const MapInfo& map)>;

// Fills in the job, the maps, the regions and the absent classes. The rest is the executor's.
[[nodiscard]] Result<Inputs> open_inputs(Job job, Maps maps, const RegionsFor& regions_for,
                                         const ChangesFor& changes_for = {},
                                         bool is_for_verify = false);

}  // namespace patchcensus
