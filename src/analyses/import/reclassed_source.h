// Applies a job's reclass while a map is read, for maps whose values are not classes yet.
#pragma once

#include "grid/reclass.h"
#include "grid/source.h"

namespace patchcensus {

// Whether RasterArgument::open has applied that reclass to the cells of this map itself.
[[nodiscard]] inline bool was_read_with(const Reclass& reclass, const CellSource& source) {
  return source.info().has_wide_values && reclass.applies_on_reading();
}

// The map after a job's reclass. Its info stays, since the job's options name the codes before it.
// Requires: it was opened with that reclass.
[[nodiscard]] std::shared_ptr<const CellSource> with_reclass_applied(
    const std::shared_ptr<const CellSource>& source, const Reclass& reclass);

// The same for an import, which records the reclass and has another legend. `is_applied` says
// whether the source was read with it.
[[nodiscard]] std::shared_ptr<const CellSource> reclassed_source(
    std::shared_ptr<const CellSource> source, const Reclass& reclass, Legend legend,
    bool is_applied);

}  // namespace patchcensus
