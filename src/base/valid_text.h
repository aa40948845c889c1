#pragma once

#include <string>

namespace patchcensus {

// Replaces bytes that are not UTF-8 by U+FFFD, since JSON and Parquet allow no other text.
[[nodiscard]] std::string valid_text(const std::string& text);

// Valid text of about `most_bytes` at most. If it had to be cut, it ends in "...".
[[nodiscard]] std::string shortened(const std::string& text, size_t most_bytes);

}  // namespace patchcensus
