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

// For work that asks before each of very many small blocks. `reserve` hears of it only once it has
// grown by 1 MiB. The result is for one thread.
[[nodiscard]] inline Reserve in_steps(Reserve reserve) {
  return [reserve = std::move(reserve), reserved_bytes = uint64_t{0}](uint64_t bytes) mutable {
    constexpr uint64_t step_bytes = 1 << 20;
    if (bytes < reserved_bytes + step_bytes) return Result<>();
    return reserve(bytes).map([&] { reserved_bytes = bytes; });
  };
}

}  // namespace patchcensus
