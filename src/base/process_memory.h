#pragma once

#include <unistd.h>
#include <cstdint>
#include <fstream>

namespace patchcensus {

// What the kernel cannot reclaim from this process.
[[nodiscard]] inline uint64_t private_memory_bytes() {
  uint64_t mapped_pages = 0;
  uint64_t resident_pages = 0;
  uint64_t file_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages >> file_pages;
  return (resident_pages - file_pages) * getpagesize();
}

}  // namespace patchcensus
