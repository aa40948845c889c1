// How a map says that GDAL computed its cells, as by a warp.
#pragma once

#include <string_view>

namespace patchcensus {

// It is among the map's warnings, so an import keeps it in a form that every release can read.
// A result has it as `run.map.computed` instead, since nothing is amiss.
inline constexpr std::string_view note_on_computed_cells =
    "GDAL has warped, resampled or computed this map's cells from those of its files.";

}  // namespace patchcensus
