// Room for a text of many megabytes that is about to be filled. Fresh memory costs a page fault for
// each 4 KiB, which is several times as much as the filling. Huge pages have one for each 2 MiB.
#pragma once

#include <sys/mman.h>
#include <cstdint>
#include <string>

namespace patchcensus {

inline void reserve_in_huge_pages(std::string& text, size_t bytes) {
  constexpr size_t huge_page_bytes = 2 << 20;
  text.reserve(bytes);
  // A smaller text lies in a heap, where the advice would outlast it.
  if (bytes < 4 * huge_page_bytes) return;
  const size_t to_boundary = -reinterpret_cast<uintptr_t>(text.data()) % huge_page_bytes;
  const size_t whole_pages = (bytes - to_boundary) / huge_page_bytes;
  // It is only advice, which a kernel may refuse.
  madvise(text.data() + to_boundary, whole_pages * huge_page_bytes, MADV_HUGEPAGE);
}

}  // namespace patchcensus
