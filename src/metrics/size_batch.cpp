#include "metrics/size_batch.h"

#include "metrics/measured.h"
#include "metrics/size_formulas.h"

// Compiled once for each instruction set, so that its plain loops use the widest vectors there are.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "metrics/size_batch.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {
namespace {

// Lists the patches of a stretch of the batch, and their first cells. Until they are measured, the
// columns of area and perimeter hold their sizes, and their true lengths or their upright faces.
template <bool ByRow>
void gather(const PatchBatch& batch, size_t begin, ClassTotals& totals, Measured& list,
            Place* first) {
  Uint128 size_to_rank = totals.size_to_rank();
  size_t count = 0;
  for (size_t i = begin, end = std::min(batch.size, begin + Measured::capacity); i < end; ++i) {
    const uint64_t size = ByRow ? batch.ground_area[i] : batch.cells[i];
    first[count] = batch.place_at(i);
    list.cells[count] = batch.cells[i];
    list.faces[count] = 2 * int64_t{batch.half_faces[i]};
    list.values[area][count] = static_cast<int64_t>(size);
    list.values[perim][count] = ByRow ? static_cast<int64_t>(batch.ground_length[i])
                                      : 2 * int64_t{batch.half_upright_faces[i]};
    count += batch.cells[i] != 0 ? 1 : 0;
    if (HWY_UNLIKELY(size >= size_to_rank) && batch.cells[i] != 0) {
      totals.consider_for_largest(batch.at(i));
      size_to_rank = totals.size_to_rank();
    }
  }
  list.count = count;
}

HWY_INLINE void note(const SizeValues& measures, size_t i, Measured& list) {
  for (size_t metric = 0; metric < patch_metric_count; ++metric) {
    list.values[metric][i] = static_cast<int64_t>(measures.values[metric]);
  }
  list.ln_area[i] = static_cast<int64_t>(measures.ln_area);
  list.ln_perimeter[i] = static_cast<int64_t>(measures.ln_perimeter);
  list.root_area[i] = static_cast<int64_t>(measures.root_area);
}

HWY_INLINE PatchSize patch_size_at(const Measured& list, size_t i) {
  return {static_cast<uint64_t>(list.cells[i]), static_cast<uint64_t>(list.faces[i])};
}

template <bool ByRow>
void measure_all(const SizeMetrics& shared_measurer, Measured& list) {
  constexpr CellShape cell_shape = ByRow ? CellShape::by_row : CellShape::oblong;
  const SizeMetrics size_metrics =
      shared_measurer;  // A copy, which the compiler knows that no store can change.
  for (size_t i = 0, count = list.count; i < count; ++i) {
    PatchSize patch_size = patch_size_at(list, i);
    if constexpr (ByRow) {
      patch_size.ground_area = static_cast<uint64_t>(list.values[area][i]);
      patch_size.ground_length = static_cast<uint64_t>(list.values[perim][i]);
    } else {
      patch_size.upright_faces = static_cast<uint64_t>(list.values[perim][i]);
    }
    note(size_metrics.measure_as<cell_shape>(patch_size), i, list);
    list.times[i] = 1;
  }
}

template <bool ByRow>
uint64_t measure_each(const PatchBatch& batch, const SizeMetrics& size_metrics,
                      ClassTotals& totals) {
  uint64_t digest = 0;
  Measured list;
  Place first[Measured::capacity];
  for (size_t begin = 0; begin < batch.size; begin += Measured::capacity) {
    gather<ByRow>(batch, begin, totals, list, first);
    for (size_t i = 0, count = list.count; i < count; ++i) {
      digest += digest_of(first[i], list.cells[i], list.faces[i], batch.code);
    }
    measure_all<ByRow>(size_metrics, list);
    add_measured(list, false, totals);
  }
  return digest;
}

}  // namespace

void patch_sizes_on_target(std::span<const RepeatedPatchSize> patch_sizes,
                           const SizeMetrics& shared_measurer, ClassTotals& totals) {
  const SizeMetrics size_metrics = shared_measurer;
  Measured list;
  for (size_t at = 0; at < patch_sizes.size();) {
    size_t count = 0;
    for (; at < patch_sizes.size() && count < Measured::capacity; ++at) {
      const auto [cells, faces, times] = patch_sizes[at];
      if (HWY_UNLIKELY((cells | faces) >= limb_limit || times >= times_limit)) {
        totals.add({cells, faces}, times, shared_measurer);
        continue;
      }
      list.cells[count] = static_cast<int64_t>(cells);
      list.faces[count] = static_cast<int64_t>(faces);
      list.times[count++] = static_cast<int64_t>(times);
    }
    list.count = count;
    for (size_t i = 0; i < count; ++i) {
      note(size_metrics.measure_as<CellShape::square>(patch_size_at(list, i)), i, list);
    }
    add_measured(list, true, totals);
  }
}

uint64_t measure_on_target(const PatchBatch& batch, const SizeMetrics& size_metrics,
                           ClassTotals& totals) {
  return batch.ground_area != nullptr ? measure_each<true>(batch, size_metrics, totals)
                                      : measure_each<false>(batch, size_metrics, totals);
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {

HWY_EXPORT(measure_on_target);      // NOLINT(readability-identifier-naming)
HWY_EXPORT(patch_sizes_on_target);  // NOLINT(readability-identifier-naming)

void measure_patch_sizes(std::span<const RepeatedPatchSize> patch_sizes,
                         const SizeMetrics& size_metrics, ClassTotals& totals) {
  constexpr size_t patch_sizes_worth_vectors = 5;
  if (patch_sizes.size() >= patch_sizes_worth_vectors) {
    return HWY_DYNAMIC_DISPATCH(patch_sizes_on_target)(patch_sizes, size_metrics, totals);
  }
  for (const auto [cells, faces, times] : patch_sizes)
    totals.add({cells, faces}, times, size_metrics);
}

uint64_t measure_batch(const PatchBatch& batch, const SizeMetrics& size_metrics,
                       ClassTotals& totals) {
  return HWY_DYNAMIC_DISPATCH(measure_on_target)(batch, size_metrics, totals);
}

}  // namespace patchcensus
#endif
