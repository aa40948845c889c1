// Gives the heap's free pages back to the system whenever the process has grown by so much.
//
// Each thread has a heap of its own, and cannot use what is free in another's. So large merges that
// ran one after another, on whichever thread was free, took as much memory as if they ran at once.
#pragma once

#include <malloc.h>
#include <algorithm>

#include "base/loop.h"
#include "base/process_memory.h"

namespace patchcensus {

inline void trim_heap_as_it_grows(Loop& loop, uint64_t step_bytes,
                                  uint64_t least_bytes = private_memory_bytes()) {
  loop.after(std::chrono::milliseconds(100), [=, &loop] {
    const uint64_t bytes = private_memory_bytes();
    if (bytes < least_bytes + step_bytes) {
      return trim_heap_as_it_grows(loop, step_bytes, std::min(least_bytes, bytes));
    }
    loop.offload([] { malloc_trim(0); }, [=, &loop] { trim_heap_as_it_grows(loop, step_bytes); });
  });
}

}  // namespace patchcensus
