// Gives the heap's free pages back to the system whenever the process has grown by so much.
//
// Each thread has a heap of its own, and cannot use what is free in another's. So large merges that
// ran one after another, on whichever thread was free, took as much memory as if they ran at once.
#pragma once

#include <malloc.h>
#include <algorithm>

#include "base/loop.h"
#include "base/process_memory.h"
#include "net/quiet_pools.h"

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

// What the end of a burst has freed would otherwise stay until a thread has been idle for a minute.
// It trims up to three times, since slow clients may still be reading their answers at first.
inline void trim_heap_after_bursts(Loop& loop) {
  static constexpr std::chrono::seconds period{3};
  static constexpr uint64_t least_bytes = 128 << 20;
  loop.after(period, [&loop] {
    const auto quiet = time_without_users();
    if (quiet < period || quiet > 4 * period || private_memory_bytes() < least_bytes) {
      return trim_heap_after_bursts(loop);
    }
    loop.offload([] { malloc_trim(0); }, [&loop] { trim_heap_after_bursts(loop); });
  });
}

}  // namespace patchcensus
