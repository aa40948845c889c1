// The work on one job's polygons is spread over a few threads, since their owner is waiting for it.
#pragma once

#include <algorithm>
#include <thread>

namespace patchcensus {

inline constexpr size_t usual_bytes_per_vertex = 40;  // In GeoJSON.

// A thread is worth starting for a few milliseconds of work, and more than eight gain little.
[[nodiscard]] inline size_t threads_for_vertices(size_t vertices) {
  const size_t cores = std::clamp(std::thread::hardware_concurrency(), 1U, 8U);
  return std::clamp<size_t>(vertices / 10'000, 1, cores);
}

}  // namespace patchcensus
