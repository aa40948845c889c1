// Applies a job's reclass while a map is read, for maps whose values are not classes yet.
#pragma once

#include "cli/raster_options.h"

namespace patchcensus {

// Whether RasterArgument::open has applied that reclass to the cells of this map itself.
[[nodiscard]] inline bool was_read_with(const Reclass& reclass, const CellSource& source) {
  return source.info().has_wide_values && reclass.covers_fractions();
}

// The map after the reclass, and with another legend. Requires: it was opened with that reclass.
[[nodiscard]] std::shared_ptr<const CellSource> reclassed_source(
    std::shared_ptr<const CellSource> source, const Reclass& reclass, Legend legend);

}  // namespace patchcensus
