#pragma once

#include <malloc.h>
#include <sys/mman.h>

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
  if (getenv("NOSH")) return keep_freed_memory();
  if (getenv("MMAP")) return (void)mallopt(M_MMAP_THRESHOLD, 128 << 10), (void)mallopt(M_TRIM_THRESHOLD, 2 << 20);
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_MMAP_MAX, 0);
  mallopt(M_TRIM_THRESHOLD, -1);
  mallopt(M_TOP_PAD, 256 << 20);
  if (getenv("THP")) { char* volatile p = (char*)malloc(1900u << 20); madvise((char*)((uintptr_t)p & ~4095ul), 1900u << 20, MADV_HUGEPAGE); free(p); }
}

}  // namespace patchcensus
