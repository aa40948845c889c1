#pragma once

#include <string>
#include <string_view>

namespace patchcensus {

// Text as a field that is harmless on a terminal and in a spreadsheet, and quoted if it has to be.
// The page and the Python package have the same rule.
[[nodiscard]] std::string csv_field(const std::string& text);

// Puts an apostrophe before whatever a spreadsheet would run: "=1+1" becomes "'=1+1". A number such
// as "-12.5" stays as it is.
[[nodiscard]] std::string escape_formulas(std::string_view text);

}  // namespace patchcensus
