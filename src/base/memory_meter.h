// Counts the heap memory that one piece of work holds, so that it can fail before it is killed.
//
// What a census needs depends on its cells: the pairs of classes that touch, the regions on a seam,
// the different sizes among the patches. No formula over the request bounds that closely. So
// operator new and delete count for whichever meter their thread has, and long work asks between
// its steps whether it may go on. Under a sanitizer, which has its own, nothing is counted.
//
// A process's tasks also have one limit together. When they pass it, the large ones stop, to be
// tried again later or elsewhere. One of them is spared until it ends, or none might ever end.
#pragma once

#include <cstdint>

#include "base/result.h"

namespace patchcensus {

// It may pass from thread to thread, but counts for one at a time.
struct MemoryMeter {
  uint64_t limit_bytes = UINT64_MAX;
  int64_t held_bytes = 0;   // Negative if the work has freed what others allocated.
  int64_t peak_bytes = 0;   // The most that a check has seen.
  bool goes_first = false;  // Others make room for it. Only one piece of work may, at a time.

  // Its part of the process's total, as of the last check.
  class Part {
   public:
    Part() = default;
    Part(const Part&) = delete;
    Part& operator=(const Part&) = delete;
    ~Part() { set(0); }

    void set(int64_t bytes);

   private:
    int64_t bytes_ = 0;
  } part;

  // Problem::bad_input if it is past its own limit, and Problem::unavailable if it must make room.
  [[nodiscard]] Result<> check();
};

// For all the meters of this process together. There is no limit at first.
void limit_memory_of_all_tasks(uint64_t bytes);

[[nodiscard]] uint64_t limit_of_all_tasks_bytes();
[[nodiscard]] uint64_t bytes_of_all_tasks();

// Whether they hold less than half of that, and whether more than all of it.
[[nodiscard]] bool has_room_for_more_tasks();
[[nodiscard]] bool are_tasks_past_their_limit();

// The error of work that has to make room.
[[nodiscard]] tl::unexpected<Error> short_of_room();
[[nodiscard]] bool is_short_of_room(const Error& error);

// Whether it is the error of work that passed its own limit.
[[nodiscard]] bool is_past_task_limit(const Error& error);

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

// Checks this thread's meter, if it has one.
[[nodiscard]] Result<> check_memory_limit();

}  // namespace patchcensus
