#pragma once

#include <memory>
#include <vector>

namespace patchcensus::fold {

// A long list whose length is not known in advance. A vector would copy itself as it grew, and need
// up to three times the room. Blocks of one size also leave few gaps in the heap.
template <class Item>
class BlockList {
 public:
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] const Item& operator[](size_t i) const {
    return blocks_[i / block_items][i % block_items];
  }

  void push_back(const Item& item) {
    if (size_ == blocks_.size() * block_items) [[unlikely]] {
      add_block();
    }
    blocks_[size_ / block_items][size_ % block_items] = item;
    ++size_;
  }

  // Keeps the blocks.
  void clear() { size_ = 0; }

 private:
  static constexpr size_t block_items = 1 << 15;

  [[gnu::noinline]] void add_block() {
    blocks_.push_back(std::make_unique_for_overwrite<Item[]>(block_items));
  }

  std::vector<std::unique_ptr<Item[]>> blocks_;
  size_t size_ = 0;
};

}  // namespace patchcensus::fold
