#include "metrics/weigh_batch.h"

#include "metrics/measure.h"

// Compiled once for each instruction set, so that its plain loops use the widest vectors there are.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "metrics/weigh_batch.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {
namespace {

constexpr size_t stride = 256;  // Keeps the columns in the nearest cache.

// Some patches of a batch, without its gaps.
struct Weighed {
  size_t count = 0;
  uint64_t first[stride];
  uint64_t cells[stride];
  uint64_t faces[stride];
  uint64_t times[stride];  // Read only if the patches are `Repeated`.
  int64_t values[patch_metric_count][stride];
  uint64_t ln_area[stride];
  uint64_t ln_perimeter[stride];
  uint64_t root_area[stride];
};

void gather(const PatchBatch& batch, size_t begin, ClassTotals& totals, Weighed& list) {
  Uint128 size_to_rank = totals.size_to_rank();
  size_t count = 0;
  for (size_t i = begin, end = std::min(batch.size, begin + stride); i < end; ++i) {
    list.first[count] = batch.place_at(i);
    list.cells[count] = batch.cells[i];
    list.faces[count] = 2 * uint64_t{batch.half_faces[i]};
    list.values[area][count] = static_cast<int64_t>(batch.ground_area[i]);
    list.values[perim][count] = static_cast<int64_t>(batch.ground_length[i]);
    count += batch.cells[i] != 0 ? 1 : 0;
    if (HWY_UNLIKELY(batch.ground_area[i] >= size_to_rank) && batch.cells[i] != 0) {
      totals.consider_for_largest(batch.at(i));
      size_to_rank = totals.size_to_rank();
    }
  }
  list.count = count;
}

HWY_INLINE void note(const Measures& measures, size_t i, Weighed& list) {
  list.values[area][i] = static_cast<int64_t>(measures.values[area]);
  list.values[perim][i] = static_cast<int64_t>(measures.values[perim]);
  list.values[para][i] = static_cast<int64_t>(measures.values[para]);
  list.values[shape][i] = static_cast<int64_t>(measures.values[shape]);
  list.values[frac][i] = static_cast<int64_t>(measures.values[frac]);
  list.ln_area[i] = measures.ln_area;
  list.ln_perimeter[i] = measures.ln_perimeter;
  list.root_area[i] = measures.root_area;
}

uint64_t measure_all(Code code, const Ruler& shared_ruler, Weighed& list) {
  const Ruler ruler = shared_ruler;  // A copy, which the compiler knows that no store can change.
  uint64_t digest = 0;
  for (size_t i = 0, count = list.count; i < count; ++i) {
    digest += digest_of(list.first[i], list.cells[i], list.faces[i], code);
    const Measures measures = ruler.measure_as<true>(
        {list.cells[i], list.faces[i], 0, static_cast<uint64_t>(list.values[area][i]),
         static_cast<uint64_t>(list.values[perim][i])});
    note(measures, i, list);
  }
  return digest;
}

// Requires: no product is negative.
template <bool Repeated, class Value>
WideSum sum_of_products(const Weighed& list, const Value* a, const Value* b) {
  WideSum sum;
  Uint128 low = 0;
  for (size_t i = 0; i < list.count; ++i) {
    const Int128 product = Int128{a[i]} * b[i];
    if constexpr (Repeated) {
      sum.add_product(product, list.times[i]);
    } else if (__builtin_add_overflow(low, static_cast<Uint128>(product), &low)) {
      sum.high += Uint128{1} << 64;
    }
  }
  sum += {static_cast<uint64_t>(low), low >> 64};
  return sum;
}

// What Spread::add would give. Values and sizes are narrow here, which saves half the work.
template <bool Repeated>
Spread spread_of(const Weighed& list, const int64_t* values) {
  if (list.count == 0) return {};
  Int128 sum = 0;
  Int128 weighted = 0;
  int64_t least = INT64_MAX;
  int64_t most = INT64_MIN;
  for (size_t i = 0; i < list.count; ++i) {
    const int64_t times = Repeated ? static_cast<int64_t>(list.times[i]) : 1;
    sum += Int128{values[i]} * times;
    weighted += Int128{values[i]} * (list.values[area][i] * times);
    least = std::min(least, values[i]);
    most = std::max(most, values[i]);
  }
  return {sum, WideSum::of(weighted), sum_of_products<Repeated>(list, values, values), least, most};
}

// One short loop for each sum, so that each stays in registers.
template <bool Repeated>
void add_all(const Weighed& list, ClassTotals& totals) {
  const size_t count = list.count;
  const auto times = [&](size_t i) { return Repeated ? list.times[i] : 1; };
  const auto sum_of = [&](const uint64_t* column) {
    Uint128 sum = 0;
    for (size_t i = 0; i < count; ++i) sum += Uint128{column[i]} * times(i);
    return static_cast<Int128>(sum);
  };
  for (size_t metric = 0; metric < patch_metric_count; ++metric) {
    totals.spreads[metric] += spread_of<Repeated>(list, list.values[metric]);
  }
  totals.faces_by_root_area += sum_of_products<Repeated>(list, list.faces, list.root_area);
  totals.ln_perimeter_squares +=
      sum_of_products<Repeated>(list, list.ln_perimeter, list.ln_perimeter);
  totals.ln_products += sum_of_products<Repeated>(list, list.ln_perimeter, list.ln_area);
  for (size_t i = 0; i < count; ++i) totals.patches += times(i);
  totals.cells += static_cast<uint64_t>(sum_of(list.cells));
  totals.faces += static_cast<uint64_t>(sum_of(list.faces));
  totals.ln_area += sum_of(list.ln_area);
  totals.ln_perimeter += sum_of(list.ln_perimeter);
  for (size_t i = 0; i < count; ++i) totals.add_to_histogram(list.cells[i], times(i));
}

}  // namespace

void outlines_on_target(std::span<const RepeatedOutline> outlines, const Ruler& shared_ruler,
                        ClassTotals& totals) {
  const Ruler ruler = shared_ruler;
  Weighed list;
  for (; !outlines.empty(); outlines = outlines.subspan(list.count)) {
    const size_t count = list.count = std::min(stride, outlines.size());
    uint64_t most_times = 0;
    for (size_t i = 0; i < count; ++i) {
      list.cells[i] = outlines[i].area_cells;
      list.faces[i] = outlines[i].perimeter_faces;
      list.times[i] = outlines[i].times;
      most_times = std::max(most_times, outlines[i].times);
    }
    for (size_t i = 0; i < count; ++i) {
      note(ruler.measure_as<false, true>({list.cells[i], list.faces[i]}), i, list);
    }
    most_times > 1 ? add_all<true>(list, totals) : add_all<false>(list, totals);
  }
}

uint64_t weigh_on_target(const PatchBatch& batch, const Ruler& ruler, ClassTotals& totals) {
  uint64_t digest = 0;
  Weighed list;
  for (size_t begin = 0; begin < batch.size; begin += stride) {
    gather(batch, begin, totals, list);
    digest += measure_all(batch.code, ruler, list);
    add_all<false>(list, totals);
  }
  return digest;
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {

HWY_EXPORT(weigh_on_target);     // NOLINT(readability-identifier-naming)
HWY_EXPORT(outlines_on_target);  // NOLINT(readability-identifier-naming)

void weigh_outlines(std::span<const RepeatedOutline> outlines, const Ruler& ruler,
                    ClassTotals& totals) {
  HWY_DYNAMIC_DISPATCH(outlines_on_target)(outlines, ruler, totals);
}

uint64_t weigh_batch(const PatchBatch& batch, const Ruler& ruler, ClassTotals& totals) {
  return HWY_DYNAMIC_DISPATCH(weigh_on_target)(batch, ruler, totals);
}

}  // namespace patchcensus
#endif
