// A raster that is open in sandboxes, one for each thread that is reading it.
#pragma once

#include "raster/open_raster.h"
#include "raster/sandboxed/operations.h"
#include "sandbox/sandbox.h"

namespace patchcensus {

// For the headers of max_tiles tiles, or the largest legend and CRS that are worth an error which
// names them.
inline constexpr uint64_t most_description_bytes = 128 << 20;

// In the node. The opening of `terms` names the source.
[[nodiscard]] Result<StoredRaster> open_sandboxed_raster(SandboxTerms terms);

// In the sandbox.
[[nodiscard]] Result<std::string> answer_about_raster(const StoredRaster& raster,
                                                      Operation operation, Reader& in);

}  // namespace patchcensus
