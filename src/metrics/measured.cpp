#include "metrics/measured.h"

// Compiled once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "metrics/measured.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t most_lanes = 8;
constexpr int limb_bits = 21;
constexpr size_t all_limbs = 3;
constexpr hn::CappedTag<int64_t, most_lanes> d;
using Vector = hn::Vec<decltype(d)>;

// Requires: both fit 32 bits with a sign.
HWY_INLINE Vector product(Vector a, Vector b) {
#if HWY_TARGET == HWY_SCALAR
  return hn::Set(d, hn::GetLane(a) * hn::GetLane(b));
#else
  const hn::Repartition<int32_t, decltype(d)> halves;
  return hn::MulEven(hn::BitCast(halves, a), hn::BitCast(halves, b));
#endif
}

// The highest limb has the sign.
template <size_t Limbs>
HWY_INLINE Vector limb(Vector value, size_t index) {
  if (index == 1) value = hn::ShiftRight<limb_bits>(value);
  if (index == 2) value = hn::ShiftRight<2 * limb_bits>(value);
  return index + 1 == Limbs ? value : hn::And(value, hn::Set(d, limb_limit - 1));
}

// A sum for each lane. SVE allows no arrays of vectors, and the compiler keeps these in registers.
struct LaneSums {
  alignas(64) int64_t lanes[most_lanes] = {};

  HWY_INLINE void add(Vector terms) { hn::Store(hn::Add(hn::Load(d, lanes), terms), d, lanes); }
};

// Worth the sum of sums[i] * 2^(21 i).
HWY_INLINE Int128 joined(const LaneSums* sums, size_t count) {
  Int128 total = 0;
  while (count-- > 0) {
    total = total * limb_limit + hn::GetLane(hn::SumOfLanes(d, hn::Load(d, sums[count].lanes)));
  }
  return total;
}

template <size_t Limbs>
Int128 sum_of(const Measured& list, const int64_t* values) {
  LaneSums sums[Limbs];
  for (size_t at = 0; at < list.count; at += hn::Lanes(d)) {
    const Vector value = hn::Load(d, values + at);
    const Vector times = hn::Load(d, list.times + at);
    for (size_t i = 0; i < Limbs; ++i) sums[i].add(product(limb<Limbs>(value, i), times));
  }
  return joined(sums, Limbs);
}

template <size_t LimbsOfA, size_t LimbsOfB>
WideSum sum_of_products(const Measured& list, const int64_t* a, const int64_t* b) {
  constexpr size_t places = LimbsOfA + LimbsOfB - 1;
  LaneSums sums[places];
  for (size_t at = 0; at < list.count; at += hn::Lanes(d)) {
    const Vector x = hn::Load(d, a + at);
    const Vector y = hn::Load(d, b + at);
    for (size_t i = 0; i < LimbsOfA; ++i) {
      const Vector weighted = product(limb<LimbsOfA>(x, i), hn::Load(d, list.times + at));
      for (size_t j = 0; j < LimbsOfB; ++j) {
        sums[i + j].add(product(weighted, limb<LimbsOfB>(y, j)));
      }
    }
  }
  WideSum sum = WideSum::of(joined(sums, std::min(places, all_limbs)));
  if constexpr (places > all_limbs) {
    sum.add_product(joined(sums + all_limbs, places - all_limbs), Int128{1} << 3 * limb_bits);
  }
  return sum;
}

template <size_t AreaLimbs, size_t Limbs>
Spread spread_of(const Measured& list, const int64_t* values) {
  Vector least = hn::Load(d, values);
  Vector most = least;
  for (size_t at = 0; at < list.count; at += hn::Lanes(d)) {
    least = hn::Min(least, hn::Load(d, values + at));
    most = hn::Max(most, hn::Load(d, values + at));
  }
  return {sum_of<Limbs>(list, values),
          sum_of_products<AreaLimbs, Limbs>(list, list.values[area], values),
          sum_of_products<Limbs, Limbs>(list, values, values),
          hn::GetLane(hn::MinOfLanes(d, least)), hn::GetLane(hn::MaxOfLanes(d, most))};
}

template <size_t SizeLimbs>
void add_sums(const Measured& list, ClassTotals& totals) {
  for (const PatchMetric metric : {area, perim}) {
    totals.spreads[metric] += spread_of<SizeLimbs, SizeLimbs>(list, list.values[metric]);
  }
  for (const PatchMetric metric : {para, shape, frac}) {
    totals.spreads[metric] += spread_of<SizeLimbs, all_limbs>(list, list.values[metric]);
  }
  const auto long_products = sum_of_products<all_limbs, all_limbs>;
  totals.faces_by_root_area +=
      sum_of_products<SizeLimbs, all_limbs>(list, list.faces, list.root_area);
  totals.ln_perimeter_squares += long_products(list, list.ln_perimeter, list.ln_perimeter);
  totals.ln_products += long_products(list, list.ln_perimeter, list.ln_area);
  totals.faces += static_cast<uint64_t>(sum_of<SizeLimbs>(list, list.faces));
  totals.ln_area += sum_of<all_limbs>(list, list.ln_area);
  totals.ln_perimeter += sum_of<all_limbs>(list, list.ln_perimeter);
}

// Neighbours mostly fall into the same bin, so they take turns at four copies of it. One word holds
// both of a bin's sums.
void add_counts(const Measured& list, ClassTotals& totals) {
  constexpr int cells_bits = 40;
  std::array<std::array<uint64_t, 4>, 32> bins{};
  uint64_t all_cells = 0;
  for (size_t i = 0; i < list.count; ++i) {
    const auto cells = static_cast<uint64_t>(list.cells[i]);
    bins[63 - std::countl_zero(cells | 1)][i % 4] +=
        (cells | uint64_t{1} << cells_bits) * list.times[i];
    all_cells |= cells;
  }
  const size_t used = std::bit_width(all_cells);
  if (totals.histogram.size() < used) totals.histogram.resize(used);
  for (size_t bin = 0; bin < used; ++bin) {
    const uint64_t both = bins[bin][0] + bins[bin][1] + bins[bin][2] + bins[bin][3];
    const uint64_t patches = both >> cells_bits;
    const uint64_t cells = both - (patches << cells_bits);
    totals.histogram[bin].patches += patches;
    totals.histogram[bin].cells += cells;
    totals.patches += patches;
    totals.cells += cells;
  }
}

// Fills the last vector with entries that count for nothing, and move no extreme.
void pad(Measured& list) {
  for (size_t i = list.count; i % most_lanes != 0; ++i) {
    list.times[i] = list.faces[i] = list.ln_area[i] = list.ln_perimeter[i] = list.root_area[i] = 0;
    for (auto& values : list.values) values[i] = values[0];
  }
}

}  // namespace

void add_on_target(Measured& list, bool small, ClassTotals& totals) {
  if (list.count == 0) return;
  pad(list);
  small ? add_sums<1>(list, totals) : add_sums<all_limbs>(list, totals);
  add_counts(list, totals);
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {

HWY_EXPORT(add_on_target);  // NOLINT(readability-identifier-naming)

void add_measured(Measured& list, bool small, ClassTotals& totals) {
  HWY_DYNAMIC_DISPATCH(add_on_target)(list, small, totals);
}

}  // namespace patchcensus
#endif
