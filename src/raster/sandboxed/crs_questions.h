// What a node needs to know of a stored map's CRS.
#pragma once

#include "raster/sandboxed/operations.h"

namespace patchcensus {

// Asks a sandbox, unless this node has asked the same lately. is_same_crs and shared_plane have
// a second CRS. In its place, judge_projection has a grid.
[[nodiscard]] Result<std::string> ask_about_crs(Operation operation, const std::string& wkt,
                                                const std::string& second_wkt = "");

}  // namespace patchcensus
