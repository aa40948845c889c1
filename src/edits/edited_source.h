// A map with a job's burns, edits, mask and barriers in it. The ordinary census of this is the
// job's census. Wherever nothing changes, it passes on the map's index and what is remembered of
// it.
#pragma once

#include "edits/changes.h"
#include "regions/mask.h"

namespace patchcensus {

// One more edit after the job's own, as for a candidate of `rank`. It must outlive the source.
struct FurtherEdit {
  Code code = 0;
  const Mask* cells = nullptr;
  const Region* drawn = nullptr;  // For `verify`, in place of its cells. In the map's coordinates.
};

// What a job says about its changes, apart from where they lie.
struct EditTerms {
  Reclass to_come;  // The reader will apply it. Barriers spare what it makes no-data.
  Reclass applied;  // The map was read with it, so the edits' classes go through it too.
  bool takes_edits = true;
  std::vector<Overlay> overlays;  // A mask is the first, and is applied after the edits.
  FurtherEdit further;
};

[[nodiscard]] std::shared_ptr<const CellSource> edited(
    std::shared_ptr<const CellSource> map, std::shared_ptr<const IndexedChanges> changes,
    EditTerms terms);

}  // namespace patchcensus
