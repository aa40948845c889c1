// Numbers the distinct 64-bit values of a column in the order in which they first appear.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

namespace patchcensus {

// A hash table with open addressing, since it is asked once for every value of the table.
class WordDictionary {
 public:
  // Sets indexes[i] to the index of numbers[i], adding those that are new.
  template <class Number>
  void look_up(std::span<const Number> numbers, uint32_t* indexes) {
    // Patches often come by class and by size, so whole steps have one value.
    constexpr size_t step = 32;
    const auto word_at = [&](size_t i) { return std::bit_cast<uint64_t>(numbers[i]); };
    for (size_t at = 0; at < numbers.size(); at += step) {
      const size_t end = std::min(at + step, numbers.size());
      uint64_t differences = end < at + step ? 1 : word_at(at) ^ word_at(end - 1);
      if (differences == 0) {
        for (size_t i = 0; i < step; ++i) differences |= word_at(at + i) ^ word_at(at);
      }
      if (differences == 0) {
        std::fill_n(indexes + at, step, index_of(word_at(at)));
      } else {
        for (size_t i = at; i < end; ++i) indexes[i] = index_of(word_at(i));
      }
    }
  }

  [[nodiscard]] const std::vector<uint64_t>& words() const { return words_; }

 private:
  static constexpr uint32_t unused = UINT32_MAX;

  struct Slot {
    uint64_t word = 0;
    uint32_t index = unused;
  };

  uint32_t index_of(uint64_t word) {
    const Slot& slot = slot_for(word);
    return slot.index != unused ? slot.index : add(word);
  }

  // The slot that holds the word, or else the one that should.
  Slot& slot_for(uint64_t word) {
    size_t at = word * 0x9e3779b97f4a7c15 >> shift_;
    while (slots_[at].word != word && slots_[at].index != unused)
      at = (at + 1) & (slots_.size() - 1);
    return slots_[at];
  }

  [[gnu::noinline]] uint32_t add(uint64_t word) {
    const auto index = static_cast<uint32_t>(words_.size());
    words_.push_back(word);
    slot_for(word) = {word, index};
    if (4 * words_.size() > slots_.size()) {
      slots_.assign(2 * slots_.size(), {});
      --shift_;
      for (uint32_t i = 0; i < words_.size(); ++i) slot_for(words_[i]) = {words_[i], i};
    }
    return index;
  }

  uint64_t shift_ = 64 - 10;  // Leaves as many bits of a hash as number the slots.
  std::vector<Slot> slots_ = std::vector<Slot>(1 << 10);
  std::vector<uint64_t> words_;
};

}  // namespace patchcensus
