#pragma once

#include <fmt/chrono.h>
#include <cstdint>
#include <string>

namespace patchcensus {

// Such as "2027-01-04T15:25:28.031Z".
[[nodiscard]] inline std::string rfc3339(int64_t since_1970_ms) {
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(since_1970_ms / 1000), since_1970_ms % 1000);
}

}  // namespace patchcensus
