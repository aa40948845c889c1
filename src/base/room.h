// Lists that serve as working memory, for one tile after another.
#pragma once

#include <algorithm>
#include <vector>

namespace patchcensus {

// Makes `list` at least this long, keeping what it holds.
//
// A thread's first touch of a page costs a fault, and moving a list touches as much again. So a
// list reserves ahead, but grows only as far as it is used. What it reserves counts among the
// buffers that a worker's threads may keep, so a short list reserves little.
template <class T>
void make_room(std::vector<T>& list, size_t size) {
  constexpr size_t least_reserved_bytes = 128 << 10;
  if (list.size() >= size) return;
  if (list.capacity() < size) list.reserve(std::max(2 * size, least_reserved_bytes / sizeof(T)));
  list.resize(size);
}

}  // namespace patchcensus
