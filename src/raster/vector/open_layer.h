// From the name of a user's file to the one layer that holds the regions.
#pragma once

#include "raster/vector/region_file.h"

namespace patchcensus {

// The file may be a zip archive, or a table of sites. The layer lives as long as `file` does.
// `field` holds the names. `layer_name` may be empty if only one layer has geometries.
[[nodiscard]] Result<OGRLayerH> open_layer(RegionFile& file, const std::string& path,
                                           const std::string& field, const std::string& layer_name,
                                           const ErrorTrap& trap, bool takes_zones = true);

[[nodiscard]] tl::unexpected<Error> unreadable_regions(const std::string& path,
                                                       const ErrorTrap& trap);

}  // namespace patchcensus
