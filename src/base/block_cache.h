// Keeps the small blocks that a thread frees, for its own next allocations.
//
// A worker's threads share malloc's arenas, to save memory, and malloc keeps only seven blocks of
// each size outside an arena's lock. A task with many small allocations therefore took up to six
// times as long beside another user's (journal/hostile-user.md). Only operator new and delete use
// this.
#pragma once

#include <algorithm>
#include <array>
#include <cstdlib>
#include <new>
#include <utility>

namespace patchcensus {

// For as long as it lives, on the thread that made it.
class BlockCache {
 public:
  struct Block {
    void* address = nullptr;  // From malloc.
    size_t usable_bytes = 0;
  };

  BlockCache() : outer_(std::exchange(current, this)) {}
  BlockCache(const BlockCache&) = delete;
  BlockCache& operator=(const BlockCache&) = delete;
  ~BlockCache() {
    current = outer_;
    for (Kept* first : lists_) {
      while (first != nullptr) std::free(std::exchange(first, first->next));
    }
  }

  [[nodiscard]] static bool is_open() { return current != nullptr; }

  // One of at least that size, or one without an address.
  [[nodiscard]] static Block take(size_t bytes) {
    if (current == nullptr || bytes > largest_bytes) return {};
    Kept*& first = current->lists_[list_of(std::max(bytes, sizeof(Kept)) + step_bytes - 1)];
    if (first == nullptr) return {};
    const Block block{first, first->usable_bytes};
    first = first->next;
    current->kept_bytes_ -= block.usable_bytes;
    return block;
  }

  // If false, the caller must free it.
  [[nodiscard]] static bool keep(Block block) {
    if (current == nullptr || block.usable_bytes < sizeof(Kept) ||
        block.usable_bytes > largest_bytes || current->kept_bytes_ >= most_kept_bytes) {
      return false;
    }
    Kept*& first = current->lists_[list_of(block.usable_bytes)];
    first = new (block.address) Kept{first, block.usable_bytes};
    current->kept_bytes_ += block.usable_bytes;
    return true;
  }

 private:
  struct Kept {
    Kept* next;
    size_t usable_bytes;
  };

  // glibc's sizes are 24, 40, 56 and so on. A list holds the blocks from one of those up to the
  // next.
  static constexpr size_t step_bytes = 16;
  static constexpr size_t largest_bytes = 4096 + 8;
  static constexpr size_t most_kept_bytes = 2 << 20;
  static constexpr size_t list_of(size_t bytes) { return (bytes - 8) / step_bytes; }

  static inline constinit thread_local BlockCache* current = nullptr;
  BlockCache* outer_;
  std::array<Kept*, largest_bytes / step_bytes + 1> lists_{};
  size_t kept_bytes_ = 0;
};

}  // namespace patchcensus
