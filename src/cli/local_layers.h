// The maps on this machine that one command counts or imports in turn, and what each is called.
#pragma once

#include "census/layers.h"
#include "cli/raster_options.h"

namespace patchcensus {

struct LocalLayers {
  std::vector<RasterArgument> rasters;
  std::vector<LayerName> names;
};

// --band all
[[nodiscard]] inline bool takes_all_bands(const RasterArgument& raster) {
  return raster.band == "all";
}

// A band's layer is named by its description, and a file's by its stem. If two stems are the same,
// each file is named by its whole path.
[[nodiscard]] Result<LocalLayers> layers_in(std::vector<RasterArgument> rasters);

}  // namespace patchcensus
