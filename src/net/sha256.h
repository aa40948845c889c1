#pragma once

#include <string>
#include <string_view>

namespace patchcensus {

// In hexadecimal.
[[nodiscard]] std::string sha256_of(std::string_view bytes);

}  // namespace patchcensus
