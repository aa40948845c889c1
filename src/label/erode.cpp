// Highway compiles this file once for each instruction set, and picks one at run time.
#include "label/erode.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "label/erode.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "label/masks-inl.h"

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {
namespace {

// The outermost rows and columns stay clear. That lets the later steps treat all the rows as one
// long row, since nothing can spread from the end of one row to the start of the next.
void take_first_step(const Cells& cells, CellBits& bits) {
  const Rect& rect = bits.rect;
  const int64_t stride = cells.rect().cols;
  const size_t words = bits.words_per_row;
  const size_t last_col = rect.cols - 1;
  for (int64_t y = 1; y + 1 < rect.rows; ++y) {
    const uint8_t* here = cells.at(rect.col, rect.row + y);
    uint64_t* const out = &bits.words[y * words];
    for (size_t i = 0; i < words; ++i, here += 64) {
      out[i] = equal_bits(here, here - 1) & equal_bits(here, here + 1) &
               equal_bits(here, here - stride) & equal_bits(here, here + stride);
    }
    out[0] &= ~uint64_t{1};
    out[words - 1] &= (uint64_t{1} << last_col % 64) - 1;
  }
}

void take_next_step(const uint64_t* __restrict in, size_t words_per_row, size_t words,
                    uint64_t* __restrict out) {
  for (size_t i = words_per_row; i + words_per_row < words; ++i) {
    const uint64_t west = in[i] << 1 | in[i - 1] >> 63;
    const uint64_t east = in[i] >> 1 | in[i + 1] << 63;
    out[i] = in[i] & west & east & in[i - words_per_row] & in[i + words_per_row];
  }
}

}  // namespace

void erode_on_target(const Cells& cells, int64_t depth, CellBits& bits) {
  thread_local std::vector<uint64_t> next;
  const size_t words = bits.words_per_row * bits.rect.rows;
  bits.words.assign(words, 0);
  next.assign(words, 0);
  take_first_step(cells, bits);
  for (int64_t step = 1; step < depth; ++step) {
    take_next_step(bits.words.data(), bits.words_per_row, words, next.data());
    bits.words.swap(next);
  }
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {

HWY_EXPORT(erode_on_target);  // NOLINT(readability-identifier-naming)

void erode(const Cells& cells, const Rect& rect, int64_t depth, CellBits& bits) {
  bits.rect = rect;
  bits.words_per_row = divide_up(rect.cols, 64);
  HWY_DYNAMIC_DISPATCH(erode_on_target)(cells, depth, bits);
}

}  // namespace patchcensus
#endif
