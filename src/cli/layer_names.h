// What the layers of a result are called, when several maps on this machine are counted.
#pragma once

#include "census/layers.h"
#include "cli/raster_options.h"

namespace patchcensus {

// A file's layer is named by its stem. If two stems are the same, each is named by its whole path.
[[nodiscard]] Result<std::vector<LayerName>> names_of_layers(
    std::span<const RasterArgument> rasters);

}  // namespace patchcensus
