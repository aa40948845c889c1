// A result by the squares of a grid as a GeoTIFF, with a cell for each square.
//
// It has a band of Float32 for each metric of the landscape, named by it, and then for each metric
// of each class, named like class_10_mesh. A metric that is undefined is NaN.
#pragma once

#include "census/result_text.h"
#include "raster/publishing/staged_output.h"

namespace patchcensus {

[[nodiscard]] Result<> write_grid_raster(const StagedOutput& output, const ResultDocument& result);

}  // namespace patchcensus
