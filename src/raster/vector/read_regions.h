// Regions from a file in any format that OGR reads.
#pragma once

#include "regions/layer.h"

namespace patchcensus {

// `layer_name` may be empty if only one layer has geometries. Arcs become short straight edges.
[[nodiscard]] Result<RegionLayer> read_regions(const std::string& path, const std::string& field,
                                               const std::string& layer_name);

}  // namespace patchcensus
