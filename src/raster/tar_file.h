// Makes sure that GDAL sees all of a tar file.
//
// GDAL ends its list of members in silence at the first header that it cannot read. The tiles and
// side files beyond would count as absent.
#pragma once

#include <string>

#include "base/result.h"

namespace patchcensus {

// Reads every header, and all of a gzipped one for its checksum. `archive` is one of GDAL's paths.
[[nodiscard]] Result<> check_tar_file(const std::string& archive);

}  // namespace patchcensus
