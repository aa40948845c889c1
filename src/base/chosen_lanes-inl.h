// Stores the chosen lanes of a vector of 32-bit numbers side by side.
//
// Highway's Compress does that, but before AVX-512 version 1.0 copies its whole table to the stack
// on every call, which made a census more than twice as slow.

// Included once for each instruction set.
#if defined(PATCHCENSUS_CHOSEN_LANES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef PATCHCENSUS_CHOSEN_LANES_INL_H
#undef PATCHCENSUS_CHOSEN_LANES_INL_H
#else
#define PATCHCENSUS_CHOSEN_LANES_INL_H
#endif

#include <hwy/highway.h>

#include <array>

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// For each set of up to eight lanes, their numbers.
alignas(32) inline constexpr auto lanes_of_sets = [] {
  std::array<std::array<int32_t, 8>, 256> sets{};
  for (size_t set = 0; set < sets.size(); ++set) {
    for (int32_t lane = 0, count = 0; lane < 8; ++lane) {
      if ((set >> lane & 1) != 0) sets[set][count++] = lane;
    }
  }
  return sets;
}();

// Writes a whole vector, of which only the first CountTrue(chosen) lanes mean anything.
template <class Tag>
HWY_INLINE void store_chosen(Tag d, hn::Vec<Tag> numbers, hn::Mask<Tag> chosen, uint32_t* out) {
#if HWY_TARGET == HWY_AVX2 || HWY_TARGET == HWY_SSE4 || HWY_TARGET == HWY_SSSE3
  uint8_t set[8];
  hn::StoreMaskBits(d, chosen, set);
  const auto lanes = hn::SetTableIndices(d, lanes_of_sets[set[0]].data());
  hn::StoreU(hn::TableLookupLanes(numbers, lanes), d, out);
#else
  hn::StoreU(hn::Compress(numbers, chosen), d, out);
#endif
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
