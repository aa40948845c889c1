// Reads the names and colours of classes from a file of the user's.
#pragma once

#include <optional>

#include "grid/map_info.h"

namespace patchcensus {

// A QGIS style (.qml) with paletted values, or CSV. The columns of CSV are the class, its name and
// its colour in that order, unless a header names them.
[[nodiscard]] Result<Legend> read_legend_file(const std::string& path);

// As "#rrggbb", from six hexadecimal digits with or without the sign. An empty text stays empty.
[[nodiscard]] std::optional<std::string> parse_colour(std::string_view text);

}  // namespace patchcensus
