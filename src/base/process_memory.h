#pragma once

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>
#include <array>
#include <cstdint>
#include <cstdlib>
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

// RLIMIT_DATA, or UINT64_MAX.
[[nodiscard]] inline uint64_t data_limit_bytes() {
  rlimit data{};
  const bool has_limit = getrlimit(RLIMIT_DATA, &data) == 0 && data.rlim_cur != RLIM_INFINITY;
  return has_limit ? data.rlim_cur : UINT64_MAX;
}

// What counts against that limit, or 0 if it is not known. It allocates nothing.
[[nodiscard]] inline uint64_t data_bytes() {
  const int file = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  if (file < 0) return 0;
  std::array<char, 256> text{};
  [[maybe_unused]] const ssize_t length = read(file, text.data(), text.size() - 1);
  close(file);
  char* next = text.data();
  uint64_t pages = 0;
  for (int column = 1; column <= 6; ++column) pages = std::strtoull(next, &next, 10);
  return pages * getpagesize();
}

}  // namespace patchcensus
