#pragma once

#include "base/bytes.h"

namespace patchcensus {

// As seal(), for a body that is too large to copy. Requires: `bytes` begin with the tag.
[[nodiscard]] inline std::string seal_in_place(std::string bytes) {
  const uint64_t sum = checksum(bytes);
  bytes.append(reinterpret_cast<const char*>(&sum), sizeof sum);
  return bytes;
}

}  // namespace patchcensus
