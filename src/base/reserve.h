#pragma once

#include <cstdint>
#include <functional>

#include "base/result.h"

namespace patchcensus {

// Work for a user's request calls this, from any thread, before it holds so many bytes in all.
// After an error it must not go on.
using Reserve = std::function<Result<>(uint64_t bytes)>;

// For work that is charged to nobody.
[[nodiscard]] inline Result<> reserve_nothing(uint64_t /*bytes*/) {
  return {};
}

}  // namespace patchcensus
