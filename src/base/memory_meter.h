// Counts the heap memory that one piece of work holds, so that it can fail before it is killed.
//
// What a census needs depends on its cells: the pairs of classes that touch, the regions on a seam,
// the different sizes among the patches. No formula over the request bounds that closely. So
// operator new and delete count for whichever meter their thread has, and long work asks between
// its steps whether it may go on. Under a sanitizer, which has its own, nothing is counted.
#pragma once

#include <cstdint>

#include "base/result.h"

namespace patchcensus {

// It may pass from thread to thread, but counts for one at a time.
struct MemoryMeter {
  uint64_t limit_bytes = UINT64_MAX;
  int64_t held_bytes = 0;  // Negative if the work has freed what others allocated.
  int64_t peak_bytes = 0;  // The most that check_memory_limit has seen.
};

// While it lives, its thread counts for `meter` and no other.
class MeteredMemory {
 public:
  explicit MeteredMemory(MemoryMeter& meter);
  MeteredMemory(const MeteredMemory&) = delete;
  MeteredMemory& operator=(const MeteredMemory&) = delete;
  ~MeteredMemory();

 private:
  MemoryMeter* outer_;
};

// Fails if this thread's meter is past its limit.
[[nodiscard]] Result<> check_memory_limit();

[[nodiscard]] tl::unexpected<Error> needs_too_much_memory(uint64_t limit_bytes);

}  // namespace patchcensus
