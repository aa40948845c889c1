// The options that change a map's cells for one job. src/edits carries them out.
#pragma once

#include "census/job.h"
#include "edits/changes.h"

namespace patchcensus {

[[nodiscard]] std::vector<Option> edit_options();

// Whether it has edits, barriers or a mask.
[[nodiscard]] bool needs_placing(const Json& request);

[[nodiscard]] double barrier_width_of(const Job& job);  // In metres.

struct MaskChoice {
  std::string raster;  // A path, or on a cluster a map's name.
  Reclass rule;        // It makes no-data of the values that are not chosen.
};

// Nothing if the job has no mask.
[[nodiscard]] std::optional<MaskChoice> mask_of(const Job& job);

// Refuses options that make no sense together.
[[nodiscard]] Result<> check_edit_options(const Job& job);

// Refuses a width or a class that makes no sense on this map.
[[nodiscard]] Result<> check_changes(const GivenChanges& given, const MapInfo& map);

}  // namespace patchcensus
