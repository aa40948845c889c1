// Reads the names and colours of classes from a file of the user's.
#pragma once

#include <optional>
#include <set>

#include "grid/map_info.h"

namespace patchcensus {

struct TextTable;

inline constexpr size_t max_legend_file_bytes = 4 << 20;

struct LegendFile {
  Legend legend;              // Every class that the file lists, those below too.
  std::set<Code> background;  // In a FRAGSTATS descriptor, those whose IsBackground is true,
  std::set<Code> disabled;    // and those whose Enabled is false.
};

// A QGIS style (.qml) with paletted values, a colour map, or a table (legend_table.h).
[[nodiscard]] Result<LegendFile> read_legend_file(const std::string& path);

// The steps of that for a file of text. An error of the first is the rest of a sentence, and the
// second completes it, and refuses a legend without classes.
[[nodiscard]] Result<TextTable> table_of_legend(const std::string& name, std::string text);
[[nodiscard]] Result<LegendFile> about_legend(const std::string& path, Result<LegendFile> found);

// As "#rrggbb", from six hexadecimal digits with or without the sign. An empty text stays empty.
[[nodiscard]] std::optional<std::string> parse_colour(std::string_view text);

}  // namespace patchcensus
