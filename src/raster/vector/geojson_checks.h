// What GDAL would drop or change in GeoJSON without a word.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace patchcensus {

// Refuses a shape whose coordinates do not fit its type.
// `record` is one object within `text`, which is all of the file at `path`.
[[nodiscard]] Result<> check_geojson(std::string_view record, std::string_view text,
                                     const std::string& path);

// GDAL makes 9223372036854775807 of any larger whole number, such as a parcel's id. This turns each
// such member of an object into text. Nothing if there is none.
[[nodiscard]] std::optional<std::string> with_long_numbers_quoted(std::string_view text);

}  // namespace patchcensus
