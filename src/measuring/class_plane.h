// The cells of one class in a tile, as a bit each.
//
// The tile is cut into upright strips of 32 columns, and a strip's words follow each other from
// north to south. So one vector load gives many rows of the ground round a run.
#pragma once

#include <bit>

#include "metrics/measure.h"

namespace patchcensus {

class ClassPlane {
 public:
  static constexpr int32_t strip_cols = 32;
  static constexpr int32_t margin_rows = 16;  // Blank, as is a strip to the west and to the east.

  // Makes it blank.
  void reset(const Rect& tile) {
    west_ = tile.col - strip_cols;
    north_ = tile.row - margin_rows;
    stride_ = tile.rows + margin_rows;
    words_.assign((tile.cols / strip_cols + 3) * stride_ + margin_rows, 0);
  }

  // From a word to the one east of it.
  [[nodiscard]] int64_t stride() const { return stride_; }

  // A cell's word, and its bit there. The lowest bit is the westernmost.
  [[nodiscard]] const uint32_t* word_at(int64_t col, int64_t row) const {
    return &words_[index_of(col, row)];
  }
  [[nodiscard]] int bit_at(int64_t col) const {
    return static_cast<int>(static_cast<size_t>(col - west_) % strip_cols);
  }

  // Sets the runs' bits if they are clear, and clears them if they are set.
  [[gnu::always_inline]] void flip(std::span<const CellRun> runs) {
    for (const CellRun run : runs) {
      uint32_t* word = &words_[index_of(run.col, run.row)];
      for (int64_t left = run.length(); left > 0; left -= strip_cols, word += stride_) {
        const uint64_t ones = (uint64_t{1} << std::min<int64_t>(left, strip_cols)) - 1;
        const uint64_t bits = ones << bit_at(run.col);
        word[0] ^= static_cast<uint32_t>(bits);
        word[stride_] ^= static_cast<uint32_t>(bits >> strip_cols);
      }
    }
  }

  // Calls visit(run) for each stretch of set bits in a word whose first cell is at `col` and `row`.
  static void for_each_run_in(uint32_t word, int64_t col, int64_t row, auto visit) {
    for (uint32_t firsts = word & ~(word << 1), lasts = word & ~(word >> 1); firsts != 0;
         firsts &= firsts - 1, lasts &= lasts - 1) {
      visit(CellRun{static_cast<int32_t>(row), static_cast<int32_t>(col + std::countr_zero(firsts)),
                    static_cast<int32_t>(col + std::countr_zero(lasts) + 1)});
    }
  }

 private:
  [[nodiscard]] size_t index_of(int64_t col, int64_t row) const {
    return static_cast<size_t>(col - west_) / strip_cols * stride_ + (row - north_);
  }

  int64_t west_ = 0;
  int64_t north_ = 0;
  int64_t stride_ = 0;
  std::vector<uint32_t> words_;
};

}  // namespace patchcensus
