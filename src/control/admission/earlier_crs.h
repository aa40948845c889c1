// Judges whether the shapes of a job that an earlier release placed (earlier_jobs.h) mean one place
// on maps in two CRSs.
//
// The job no longer says whether they had a CRS. But those without one have kept their vertices,
// and so have the same coordinates on both maps. That is refused, unless it is the same place too.
// Mere lines are refused unless one of their vertices is the same place on both maps.
#pragma once

#include "edits/changes.h"

namespace patchcensus {

// Both may ask a sandbox. `first` lies on `first_map`, and `other` on `other_map`.
[[nodiscard]] Result<> check_earlier_crs(const PlacedChanges& first, const MapInfo& first_map,
                                         const PlacedChanges& other, const MapInfo& other_map);

// For regions in cells.
[[nodiscard]] Result<> check_earlier_crs(const std::vector<Region>& first, const MapInfo& first_map,
                                         const std::vector<Region>& other,
                                         const MapInfo& other_map);

}  // namespace patchcensus
