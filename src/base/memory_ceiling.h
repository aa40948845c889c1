// Stops a task in the middle of a step, before the step takes its worker past its memory.
//
// Tasks ask their meters (memory_meter.h) only between steps, and one step on a hostile map can
// take hundreds of MiB. So operator new refuses a large block that would take all tasks together
// a quarter past their limit. It throws, which leaves the thread's scratch buffers in any state:
// that thread must do no further work.
#pragma once

#include <cstdint>
#include <functional>

#include "base/result.h"

namespace patchcensus {

struct MemoryMeter;

// Runs `work`, which this thread's meter counts. After a refusal, the error is as that of a check.
[[nodiscard]] Result<> below_memory_ceiling(const std::function<void()>& work);

// The same for work that never asks its meter. It is refused any block, however small, that would
// take it past `limit_bytes`. Requires: this thread has no meter.
[[nodiscard]] Result<> within_hard_limit(uint64_t limit_bytes, const std::function<void()>& work);

// Runs `make`, whose product is kept for many tasks. This thread's task pays while it is made, and
// can be refused. What is left afterwards leaves that task's meter, and its size is returned.
[[nodiscard]] int64_t make_for_all_tasks(MemoryMeter* of_task, const std::function<void()>& make);

// Null if it has none.
[[nodiscard]] MemoryMeter* meter_of_this_thread();

// Whether all tasks together may hold so much.
[[nodiscard]] bool is_below_ceiling(uint64_t bytes);

// How many blocks that were below the ceiling RLIMIT_DATA has kept from this process's tasks.
[[nodiscard]] uint64_t refusals_by_data_limit();

// Whether large tasks have had to stop, and the one that was spared still runs.
[[nodiscard]] bool is_sparing_a_task();

// While it lives, its thread is refused nothing. For code that an exception must not pass through,
// such as curl and GDAL.
class NoMemoryCeiling {
 public:
  explicit NoMemoryCeiling(bool applies = true);
  NoMemoryCeiling(const NoMemoryCeiling&) = delete;
  NoMemoryCeiling& operator=(const NoMemoryCeiling&) = delete;
  ~NoMemoryCeiling();

 private:
  bool was_exempt_;
};

}  // namespace patchcensus
