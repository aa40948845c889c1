// Finds out, without GDAL if it can, whether shapes are in a map's CRS already.
#pragma once

#include <optional>

#include "regions/plane.h"

namespace patchcensus {

// The map's plane if they are, and nothing if they are not or that is left to a closer look. A node
// asks a sandbox where the texts do not tell, once for each map and each code such as EPSG:5070.
[[nodiscard]] std::optional<Plane> shared_plane(const std::string& drawn_crs,
                                                const std::string& map_wkt);

// That sandbox's reply.
[[nodiscard]] Result<std::string> answer_about_plane(const std::string& drawn_crs,
                                                     const std::string& map_wkt);

}  // namespace patchcensus
