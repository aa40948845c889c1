// Finds a legend in a table. Columns are chosen by their titles, or else by what they hold. Where
// that leaves two for one purpose, it asks: a wrong choice gives classes each other's names.
#pragma once

#include "raster/legend_file.h"
#include "raster/text_table.h"

namespace patchcensus {

// An error is the rest of a sentence that begins with the file's name.
[[nodiscard]] Result<LegendFile> legend_in_table(TextTable table);

// Also takes "10.0" and "10,0", but not "10.000", which may be ten thousand.
[[nodiscard]] std::optional<Code> class_in(std::string_view text);

}  // namespace patchcensus
