// Counts the heap memory that one piece of work holds, so that it can fail before it is killed.
//
// What a census needs depends on its cells: the pairs of classes that touch, the regions on a seam,
// the different sizes among the patches. No formula over the request bounds that closely. So
// operator new and delete count for whichever meter their thread has, and long work asks between
// its steps whether it may go on. Under a sanitizer, which has its own, nothing is counted.
//
// A worker also has one budget for its whole heap. Its tasks run side by side and some steps are
// large, so that budget is checked inside operator new, which throws OverProcessBudget.
#pragma once

#include <cstdint>
#include <new>

#include "base/result.h"

namespace patchcensus {

// It may pass from thread to thread, but counts for one at a time.
struct MemoryMeter {
  uint64_t limit_bytes = UINT64_MAX;
  int64_t held_bytes = 0;  // Negative if the work has freed what others allocated.
  int64_t check_process_at_bytes = INT64_MAX;  // Set by within_process_budget.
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

// Call it before any thread starts. Without it there is no such budget.
void set_process_budget(uint64_t heap_bytes);

struct OverProcessBudget : std::bad_alloc {};

[[nodiscard]] tl::unexpected<Error> over_process_budget();
[[nodiscard]] bool is_over_process_budget(const Error& error);

// Whether this thread should end after its present work. Its scratch buffers are then large, or
// were left half changed by an exception.
[[nodiscard]] bool& thread_should_end();

// Work that holds less than this is never stopped for the process's sake.
inline constexpr int64_t small_task_bytes = 32 << 20;

// Runs `work`, which returns a Result, and counts its memory on `meter`.
template <class Work>
[[nodiscard]] auto within_process_budget(MemoryMeter& meter, const Work& work) -> decltype(work()) {
  try {
    meter.check_process_at_bytes = small_task_bytes;
    const MeteredMemory metered(meter);
    return work();
  } catch (const OverProcessBudget&) {
    return over_process_budget();
  }
}

}  // namespace patchcensus
