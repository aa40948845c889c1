// Highway compiles this file once for each instruction set, and picks one at run time.
#include "analyses/morphology/bit_planes.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "analyses/morphology/bit_planes.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "label/masks-inl.h"

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {

void find_on_target(const uint8_t* bytes, uint8_t byte, std::span<uint64_t> words) {
  std::array<uint8_t, 64> wanted;
  wanted.fill(byte);
  for (size_t i = 0; i < words.size(); ++i) words[i] = equal_bits(bytes + 64 * i, wanted.data());
}

void add_on_target(std::span<const uint64_t> words, uint8_t step, uint8_t* bytes) {
  const hn::CappedTag<uint8_t, 64> d;
  for (const uint64_t word : words) {
    for (size_t i = 0; i < 64; i += hn::Lanes(d), bytes += hn::Lanes(d)) {
      const uint64_t part = word >> i;
      const auto is_set = hn::LoadMaskBits(d, reinterpret_cast<const uint8_t*>(&part));
      hn::StoreU(hn::Add(hn::LoadU(d, bytes), hn::IfThenElseZero(is_set, hn::Set(d, step))), d,
                 bytes);
    }
  }
}

uint64_t count_on_target(const uint8_t* bytes, size_t count, uint8_t byte) {
  std::array<uint8_t, 64> wanted;
  wanted.fill(byte);
  uint64_t found = 0;
  for (size_t i = 0; i < count; i += 64) {
    const size_t too_many = 64 - std::min<size_t>(64, count - i);
    found += hwy::PopCount(equal_bits(bytes + i, wanted.data()) << too_many);
  }
  return found;
}

// A disc is a stack of rows that grow wider towards its middle. So the set is widened step by step,
// and at each width is moved up and down to the disc's rows of that width. All rows count as one
// long row here, so the end of one spreads into the start of the next.
void dilate_on_target(const CellBits& bits, const morphology::MorphologyQuestion& asked,
                      uint64_t* out) {
  const size_t words = bits.words.size();
  const size_t spare = (asked.edge_width + 1) * bits.words_per_row;
  std::vector<uint64_t> wide(words + 2 * spare);
  std::vector<uint64_t> wider(wide.size());
  std::ranges::copy(bits.words, &wide[spare]);
  int64_t half_width = 0;
  for (int64_t rows = asked.edge_width; rows >= 0; --rows) {
    for (; asked.reaches(half_width + 1, rows); ++half_width, wide.swap(wider)) {
      for (size_t i = spare; i < spare + words; ++i) {
        wider[i] = wide[i] | wide[i] << 1 | wide[i - 1] >> 63 | wide[i] >> 1 | wide[i + 1] << 63;
      }
    }
    const uint64_t* const above = &wide[spare - rows * bits.words_per_row];
    const uint64_t* const below = &wide[spare + rows * bits.words_per_row];
    for (size_t i = 0; i < words; ++i) out[i] |= above[i] | below[i];
  }
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus::morphology {

// NOLINTBEGIN(readability-identifier-naming)
HWY_EXPORT(find_on_target);
HWY_EXPORT(add_on_target);
HWY_EXPORT(count_on_target);
HWY_EXPORT(dilate_on_target);
// NOLINTEND(readability-identifier-naming)

CellBits no_cells_of(const Rect& rect) {
  CellBits bits{in_whole_words(rect)};
  bits.words_per_row = bits.rect.cols / 64;
  bits.words.resize(bits.words_per_row * rect.rows);
  return bits;
}

CellBits bits_where(const Cells& cells, uint8_t byte) {
  CellBits bits = no_cells_of(cells.rect());
  HWY_DYNAMIC_DISPATCH(find_on_target)(cells.data(), byte, bits.words);
  return bits;
}

void add_where(const CellBits& bits, uint8_t step, Cells& cells) {
  HWY_DYNAMIC_DISPATCH(add_on_target)(bits.words, step, cells.data());
}

CellBits within_reach_of(const CellBits& bits, const MorphologyQuestion& asked) {
  CellBits near = no_cells_of(bits.rect);
  HWY_DYNAMIC_DISPATCH(dilate_on_target)(bits, asked, near.words.data());
  return near;
}

uint64_t count_bytes(const uint8_t* bytes, size_t count, uint8_t byte) {
  return HWY_DYNAMIC_DISPATCH(count_on_target)(bytes, count, byte);
}

}  // namespace patchcensus::morphology
#endif
