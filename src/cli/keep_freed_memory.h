#pragma once

#include <malloc.h>

namespace patchcensus {

// For a short-lived command whose threads allocate and free large buffers over and over.
inline void keep_freed_memory() {
  // Threads that hand memory back after each buffer only queue up in the kernel to get it again.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 256 << 20);
  // A heap that grows takes a lock which holds up the start of every other thread.
  mallopt(M_TOP_PAD, 16 << 20);
}

// For threads that take turns at a budget of memory. With a heap for each thread, none could reuse
// what another has freed, and handing that back to the kernel doubled the cost of an import.
inline void share_freed_memory() {
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_MMAP_MAX, 0);
  mallopt(M_TRIM_THRESHOLD, -1);
  mallopt(M_TOP_PAD, 256 << 20);  // It grows under the lock that all threads need.
}

}  // namespace patchcensus
