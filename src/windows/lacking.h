// The calls that Windows has nothing for. Each fails, as it may on Linux, and its callers go on
// without it: they tune the heap, the scheduler or the disk, or only a node needs them.
#pragma once

#define SIGPIPE SIGTERM  // It is only ever ignored, and Windows sends neither.

namespace patchcensus {

inline int lacking(...) {
  errno = ENOSYS;
  return -1;
}

enum { M_MMAP_THRESHOLD, M_TRIM_THRESHOLD, M_TOP_PAD, M_ARENA_MAX, M_MMAP_MAX, MADV_HUGEPAGE };
struct HeapFacts {
  size_t uordblks, hblkhd;
};
inline HeapFacts mallinfo2() {
  return {};
}
inline int mallopt(int /*setting*/, int /*value*/) {
  return 0;
}
inline void* aligned_alloc(size_t /*alignment*/, size_t /*bytes*/) {
  return nullptr;
}

enum { FALLOC_FL_PUNCH_HOLE, FALLOC_FL_KEEP_SIZE, F_GETFL, F_DUPFD_CLOEXEC, POLLOUT };
enum { PRIO_PROCESS, RLIMIT_DATA, RLIM_INFINITY, SS_DISABLE };
struct pollfd {
  int fd, events;
};
struct rlimit {
  uint64_t rlim_cur;
};
struct stack_t {
  void* ss_sp;
  int ss_flags;
  size_t ss_size;
};

inline constexpr auto faccessat = lacking, fallocate = lacking, fcntl = lacking,
                      getpriority = lacking, getrlimit = lacking, madvise = lacking,
                      malloc_trim = lacking, poll = lacking, sigaltstack = lacking,
                      utimensat = lacking;

}  // namespace patchcensus
