// What GDAL would drop or change in GeoJSON without a word.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace patchcensus {

// Refuses a shape whose coordinates do not fit its type, and a name in `field` that is too long a
// number. `record` is one object within `text`, which is all of the file at `path`.
[[nodiscard]] Result<> check_geojson(std::string_view record, std::string_view text,
                                     const std::string& path, const std::string& field);

}  // namespace patchcensus
