#pragma once

#include <string>
#include <string_view>

namespace patchcensus {

[[nodiscard]] std::string to_base64(std::string_view bytes);

// Empty if `text` is not base64 with its padding.
[[nodiscard]] std::string from_base64(std::string_view text);

}  // namespace patchcensus
