// From cells to masks of 64 bits, and from masks to lists, with no branch on what the cells hold.
//
// Highway includes this once for each instruction set, hence the guard that toggles.
#if defined(PATCHCENSUS_LABEL_MASKS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef PATCHCENSUS_LABEL_MASKS_INL_H
#undef PATCHCENSUS_LABEL_MASKS_INL_H
#else
#define PATCHCENSUS_LABEL_MASKS_INL_H
#endif

#include <hwy/highway.h>
#include <array>
#include <bit>

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// A list may be overwritten this far beyond its last item.
inline constexpr size_t spare_items = 64;

// Bit i says whether a[i] == b[i], for 64 bytes.
HWY_INLINE uint64_t equal_bits(const uint8_t* a, const uint8_t* b) {
  const hn::CappedTag<uint8_t, 64> d;
  uint64_t bits = 0;
  for (size_t i = 0; i < 64; i += hn::Lanes(d)) {
    uint64_t part = 0;
    hn::StoreMaskBits(d, hn::Eq(hn::LoadU(d, a + i), hn::LoadU(d, b + i)),
                      reinterpret_cast<uint8_t*>(&part));
    bits |= part << i;
  }
  return bits;
}

inline constexpr auto set_bits_up_to = [] {
  std::array<std::array<uint16_t, 8>, 256> table{};
  for (unsigned byte = 0; byte < table.size(); ++byte) {
    for (unsigned i = 0; i < 8; ++i) table[byte][i] = std::popcount(byte & ((2U << i) - 1));
  }
  return table;
}();

HWY_INLINE void store_plus(const std::array<uint16_t, 8>& values, size_t plus, uint16_t* out) {
  const hn::CappedTag<uint16_t, 8> d;
  for (size_t i = 0; i < 8; i += hn::Lanes(d)) {
    hn::StoreU(hn::Add(hn::Set(d, static_cast<uint16_t>(plus)), hn::LoadU(d, &values[i])), d,
               out + i);
  }
}

// Sets out[i] to `count` plus the bits that are set from 0 to i, and returns the last of them.
HWY_INLINE size_t count_along(uint64_t bits, size_t count, uint16_t* out) {
#pragma GCC unroll 8
  for (size_t shift = 0; shift < 64; shift += 8) {
    const size_t byte = bits >> shift & 0xff;
    store_plus(set_bits_up_to[byte], count, out + shift);
    count += hwy::PopCount(byte);
  }
  return count;
}

#if HWY_TARGET == HWY_AVX3_DL

// The bytes whose bits are set, moved to the front.
HWY_INLINE auto picked(uint64_t bits, hn::Vec512<uint8_t> bytes) {
  return hn::Vec512<uint8_t>{_mm512_maskz_compress_epi8(bits, bytes.raw)};
}

// Appends `base` plus the place of each set bit. Land seldom has over 32 in a word.
HWY_INLINE uint16_t* append_places(uint64_t bits, size_t base, uint16_t* out) {
  const hn::Full512<uint16_t> d;
  const auto places = picked(bits, hn::Iota(hn::Full512<uint8_t>(), 0));
  const auto plus = hn::Set(d, static_cast<uint16_t>(base));
  const size_t count = hwy::PopCount(bits);
  hn::StoreU(hn::Add(plus, hn::PromoteTo(d, hn::LowerHalf(places))), d, out);
  if (count > 32) {
    const auto upper = hn::UpperHalf(hn::Full256<uint8_t>(), places);
    hn::StoreU(hn::Add(plus, hn::PromoteTo(d, upper)), d, out + 32);
  }
  return out + count;
}

#else

template <class Place>
inline constexpr auto places_of_set_bits = [] {
  std::array<std::array<Place, 8>, 256> table{};
  for (unsigned byte = 0; byte < table.size(); ++byte) {
    size_t count = 0;
    for (unsigned bits = byte; bits != 0; bits &= bits - 1) {
      table[byte][count++] = static_cast<Place>(std::countr_zero(bits));
    }
  }
  return table;
}();

// The same where no instruction compresses bytes. Highway's stand-in for one is far slower than
// this table.
HWY_INLINE uint16_t* append_places(uint64_t bits, size_t base, uint16_t* out) {
  if (bits == 0) return out;
  const hn::CappedTag<uint16_t, 8> d;
  auto first = hn::Set(d, static_cast<uint16_t>(base));
#pragma GCC unroll 8
  for (size_t shift = 0; shift < 64; shift += 8) {
    const size_t byte = bits >> shift & 0xff;
    for (size_t i = 0; i < 8; i += hn::Lanes(d)) {
      hn::StoreU(hn::Add(first, hn::LoadU(d, &places_of_set_bits<uint16_t>[byte][i])), d, out + i);
    }
    first = hn::Add(first, hn::Set(d, 8));
    out += hwy::PopCount(byte);
  }
  return out;
}

#endif

// Moves each mark on to the next bit that is not `passed`, in one addition. A row's words go
// through it in turn. Requires: no mark stands on a passed bit.
class MarkMover {
 public:
  HWY_INLINE uint64_t move_on(uint64_t marks, uint64_t passed) {
    uint64_t sum = 0;
    const bool runs_out = __builtin_add_overflow(marks << 1 | carry_, passed, &sum);
    carry_ = marks >> 63 | uint64_t{runs_out};
    return sum & ~passed;
  }

 private:
  uint64_t carry_ = 0;
};

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
