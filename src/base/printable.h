// Makes text that a stranger wrote safe to show on a terminal.
#pragma once

#include <string>
#include <string_view>

namespace patchcensus {

// Writes control characters, and those that reverse the direction of text, as \u001b and the like,
// except for the ones in `kept`. All other bytes stay as they are. JSON has the same escapes, so a
// JSON document keeps its meaning.
[[nodiscard]] std::string printable(std::string_view text, std::string_view kept = "");

}  // namespace patchcensus
