// Lists that serve as working memory, for one tile after another.
#pragma once

#include <algorithm>
#include <vector>

namespace patchcensus {

// Makes `list` at least this long, keeping what it holds.
//
// A thread's first touch of a page costs a fault, and moving a list touches as much again. Reserved
// pages cost nothing. So a list reserves far ahead, but grows only as far as it is used.
template <class T>
void make_room(std::vector<T>& list, size_t size) {
  constexpr size_t least_reserved_bytes = 1 << 20;
  if (list.size() >= size) return;
  if (list.capacity() < size) list.reserve(std::max(2 * size, least_reserved_bytes / sizeof(T)));
  list.resize(size);
}

}  // namespace patchcensus
