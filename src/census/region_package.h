// A result as a GeoPackage. Its layer "regions" has each region's polygons and the metrics of its
// landscape, and its table "classes" has a row for each class in each region.
#pragma once

#include "regions/layer.h"

namespace patchcensus {

// `entries` are the result's "regions" as JSON, in the layer's order. The file appears whole or
// not at all, and replaces any of that name.
[[nodiscard]] Result<> write_regions(const std::string& path, const RegionLayer& layer,
                                     const std::vector<std::string>& entries);

}  // namespace patchcensus
