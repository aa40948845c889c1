#pragma once

#include <string>

namespace patchcensus {

// Replaces bytes that are not UTF-8 by U+FFFD, since JSON and Parquet allow no other text.
[[nodiscard]] std::string valid_text(const std::string& text);

}  // namespace patchcensus
