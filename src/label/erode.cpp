// Highway compiles this file once for each instruction set, and picks one at run time.
#include "label/erode.h"

#include <algorithm>

#include "grid/circle_rows.h"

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

// Which cells equal both neighbours in their row, and which equal the cell below.
void compare_neighbours(const Cells& cells, const CellBits& bits, uint64_t* __restrict level,
                        uint64_t* __restrict upright) {
  const Rect& rect = bits.rect;
  const size_t words = bits.words_per_row;
  for (int64_t y = 0; y < rect.rows; ++y, level += words, upright += words) {
    const uint8_t* here = cells.at(rect.col, rect.row + y);
    const int64_t stride = y + 1 < rect.rows ? cells.rect().cols : 0;
    uint64_t equals_west = 0;
    for (size_t i = 0; i < words; ++i, here += 64) {
      const uint64_t equals_east = equal_bits(here, here + 1);
      level[i] = equals_east & (equals_east << 1 | equals_west);
      equals_west = equals_east >> 63;
      upright[i] = equal_bits(here, here + stride);
    }
    level[words - 1] &= (uint64_t{1} << (rect.cols - 1) % 64) - 1;
  }
}

// These two work in whole vectors, and so up to `spare_words` beyond the row.
constexpr size_t spare_words = HWY_MAX_BYTES / sizeof(uint64_t);
constexpr hwy::HWY_NAMESPACE::ScalableTag<uint64_t> in_words;
using hwy::HWY_NAMESPACE::And;  // The vectors of SVE are in no namespace.
using hwy::HWY_NAMESPACE::Or;

void keep_only(const uint64_t* wanted, size_t words, uint64_t* row) {
  for (size_t i = 0; i < words; i += Lanes(in_words)) {
    StoreU(And(LoadU(in_words, row + i), LoadU(in_words, wanted + i)), in_words, row + i);
  }
}

void step_along_row(const uint64_t* in, size_t words, uint64_t* out) {
  using hwy::HWY_NAMESPACE::ShiftLeft;
  using hwy::HWY_NAMESPACE::ShiftRight;
  for (size_t i = 0; i < words; i += Lanes(in_words)) {
    const auto here = LoadU(in_words, in + i);
    const auto west = Or(ShiftLeft<1>(here), ShiftRight<63>(LoadU(in_words, in + i - 1)));
    const auto east = Or(ShiftRight<1>(here), ShiftLeft<63>(LoadU(in_words, in + i + 1)));
    StoreU(And(here, And(west, east)), in_words, out + i);
  }
}

// Some rows that share one circle, which are worked on as one long row.
void erode_rows(std::span<const int64_t> halves, const uint64_t* level, const uint64_t* upright,
                int64_t words_per_row, size_t words, uint64_t* out) {
  thread_local std::array<std::vector<uint64_t>, 2> buffers;
  for (auto& buffer : buffers) buffer.resize(std::max(buffer.size(), words + 2 * spare_words + 1));
  uint64_t* kept = &buffers[0][1];
  uint64_t* next = &buffers[1][1];
  std::fill_n(kept, words, ~uint64_t{0});

  const int64_t reach = std::ssize(halves) / 2;
  thread_local std::vector<std::pair<int64_t, int64_t>> widest_first;
  widest_first.clear();
  for (int64_t rows = -reach; rows <= reach; ++rows) {
    if (halves[reach + rows] >= 0) widest_first.emplace_back(halves[reach + rows], rows);
  }
  std::ranges::sort(widest_first, std::greater());
  int64_t left = widest_first.front().first;
  for (const auto& [half, rows] : widest_first) {
    for (; left > std::max<int64_t>(half, 1); --left, std::swap(kept, next)) {
      step_along_row(kept, words, next);
    }
    if (half > 0) keep_only(level + rows * words_per_row, words, kept);
  }
  for (; left > 1; --left, std::swap(kept, next)) step_along_row(kept, words, next);
  for (const auto& [half, rows] : widest_first) {
    if (rows != 0) keep_only(upright + (rows < 0 ? rows : rows - 1) * words_per_row, words, kept);
  }
  std::copy_n(kept, words, out);
}

}  // namespace

// The first and last bits of a row of `level` are clear, so nothing spreads from row to row.
void erode_by_circle_on_target(const Cells& cells, CircleRows& circles, const Rect& tile,
                               CellBits& bits) {
  const auto words = static_cast<int64_t>(bits.words_per_row);
  thread_local std::vector<uint64_t> level;
  thread_local std::vector<uint64_t> upright;
  bits.words.assign(words * bits.rect.rows, 0);
  level.resize(bits.words.size() + spare_words);
  upright.resize(level.size());
  compare_neighbours(cells, bits, level.data(), upright.data());

  // So many rows stay in the first-level cache, with those that their circles reach.
  constexpr int64_t most_rows_together = 32;
  thread_local std::vector<int64_t> halves;
  for (int64_t row = tile.row, end_row = row; row < tile.end_row(); row = end_row) {
    const std::span<const int64_t> first = circles.half_widths(row);
    halves.assign(first.begin(), first.end());
    const int64_t last_row = std::min(row + most_rows_together, tile.end_row());
    while (++end_row < last_row && std::ranges::equal(halves, circles.half_widths(end_row))) {
    }

    const auto is_held = [](int64_t half) { return half >= 0; };
    const auto middle = halves.begin() + std::ssize(halves) / 2;
    const int64_t from =
        std::max(row - bits.rect.row, std::count_if(halves.begin(), middle, is_held));
    const int64_t to = std::min(end_row - bits.rect.row,
                                bits.rect.rows - std::count_if(middle + 1, halves.end(), is_held));
    if (from >= to) continue;
    erode_rows(halves, &level[from * words], &upright[from * words], words, (to - from) * words,
               &bits.words[from * words]);
  }
}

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

HWY_EXPORT(erode_on_target);            // NOLINT(readability-identifier-naming)
HWY_EXPORT(erode_by_circle_on_target);  // NOLINT(readability-identifier-naming)

void erode_by_circle(const Cells& cells, const Rect& rect, const GroundCircle& circle,
                     int64_t reach, const Rect& tile, CellBits& bits) {
  bits.rect = rect;
  bits.words_per_row = divide_up(rect.cols, 64);
  CircleRows circles(circle, reach);
  HWY_DYNAMIC_DISPATCH(erode_by_circle_on_target)(cells, circles, tile, bits);
}

void erode(const Cells& cells, const Rect& rect, int64_t depth, CellBits& bits) {
  bits.rect = rect;
  bits.words_per_row = divide_up(rect.cols, 64);
  HWY_DYNAMIC_DISPATCH(erode_on_target)(cells, depth, bits);
}

}  // namespace patchcensus
#endif
