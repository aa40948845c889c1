// Opens a map on this machine so that none of its cells escapes the question about fill.
#pragma once

#include "grid/fill_inquiry.h"

namespace patchcensus {

// The warnings that are due if the map has these classes.
using WarningsAbout = std::function<std::vector<std::string>(std::span<const Code> classes)>;

// Fails with the question if a sample raises one. The map then notes the values of all cells that
// are read, and its check_unchanged() fails with the question if those do.
[[nodiscard]] Result<std::shared_ptr<const CellSource>> open_watched(FillTerms terms,
                                                                     OpenWith open_with,
                                                                     WarningsAbout warnings_about);

// Asks what had to wait for the regions. It does nothing for any other map.
[[nodiscard]] Result<> ask_about_fill_within(const CountedCells& counted, const CellSource& map);

}  // namespace patchcensus
