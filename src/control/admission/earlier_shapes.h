// Judges the edits and barriers of a job that an earlier release placed (earlier_jobs.h).
//
// The job has them only as they lie on the map. If they were drawn in the map's CRS, that shows an
// edge of over 180 degrees. If not, such an edge has become even pieces, and was cut where it left
// the map. A sound shape can give the very same pieces, so it is refused too.
#pragma once

#include "edits/changes.h"

namespace patchcensus {

// It may ask a sandbox.
[[nodiscard]] Result<> check_earlier_shapes(const PlacedChanges& changes, const MapInfo& map);

}  // namespace patchcensus
