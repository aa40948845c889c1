#pragma once

#include <string>

#include "base/result.h"

namespace patchcensus {

// Different programs write one CRS in different words. It loads GDAL only if the texts differ.
// An empty text is the same only as another empty one.
[[nodiscard]] Result<bool> is_same_crs(const std::string& first_wkt, const std::string& second_wkt);

}  // namespace patchcensus
