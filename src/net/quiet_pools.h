#pragma once

#include <chrono>

namespace patchcensus {

// Since any OffloadPool last ended work for a user.
[[nodiscard]] std::chrono::steady_clock::duration time_without_users();

}  // namespace patchcensus
