// The maps on this machine that one command counts or imports in turn, and what each is called.
#pragma once

#include "census/layers.h"
#include "cli/raster_options.h"

namespace patchcensus {

struct LocalLayers {
  std::vector<RasterArgument> rasters;
  std::vector<LayerName> names;

  // The job ends in that layer's year, if it has years.
  [[nodiscard]] Job job_of(size_t layer, Job job) const;
};

// --band all
[[nodiscard]] inline bool takes_all_bands(const RasterArgument& raster) {
  return raster.band == "all";
}

// A band's layer is named by its description, and a file's by its stem. If two stems are the same,
// each file is named by its whole path. The job's years are layers too.
[[nodiscard]] Result<LocalLayers> layers_in(std::vector<RasterArgument> rasters, const Job& job);

}  // namespace patchcensus
