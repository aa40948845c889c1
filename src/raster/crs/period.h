// How far x runs in one turn round the Earth, as PROJ finds it.
#pragma once

#include <string>

#include "base/result.h"

namespace patchcensus {

// In the unit of the CRS. Zero unless that is a cylindrical projection. A node asks a sandbox.
[[nodiscard]] Result<double> period_by_proj(const std::string& crs_wkt);

}  // namespace patchcensus
