// How a sandbox gets a source's files: its node, which has the credentials, reads them for it.
#pragma once

#include "raster/open_raster.h"
#include "sandbox/inside.h"

namespace patchcensus {

// In the node, for one sandbox. It serves the files of that source and no others.
[[nodiscard]] RequestHandler file_server_for(const std::string& url, const RasterOptions& options);

// What a sandbox may know of `url`: all but its query.
[[nodiscard]] std::string url_for_sandbox(const std::string& url, const RasterOptions& options);

// In the sandbox.
void fetch_files_from_node(RasterOptions& options);

}  // namespace patchcensus
