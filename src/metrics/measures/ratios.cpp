// Columns that follow from a patch's sums. Every census has their statistics already.
#include "metrics/measure_of.h"

namespace patchcensus {
namespace {

template <PatchMetric Which>
struct FromSize {
  const MeasureContext& job;

  void finish(const FinishedPatch& patch, std::span<double> values) const {
    // A patch that covers the whole Earth has no perimeter.
    if (Which == frac && job.map.ground && patch.sums.ground_length == 0) return;
    const SizeValues all = job.sizes.measure(job.sizes.patch_size_of(patch.sums));
    values[0] = static_cast<double>(all.values[Which]) * job.sizes.unit_of(Which);
  }
};

template <double (*Value)(const CellSize&, const Patch&)>
struct FromSums {
  const MeasureContext& job;

  void finish(const FinishedPatch& patch, std::span<double> values) const {
    values[0] = Value(job.sizes.cell(), patch.sums);
  }
};

double core_ha(const CellSize& cell, const Patch& patch) {
  return area_ha(cell, patch.core_size);
}

double core_count(const CellSize& /*cell*/, const Patch& patch) {
  return static_cast<double>(patch.cores);
}

double core_share(const CellSize& /*cell*/, const Patch& patch) {
  return 100 * static_cast<double>(patch.core_size) / static_cast<double>(patch.size());
}

}  // namespace

std::vector<MeasureKind> ratios_measures() {
  return {{.name = "perim",
           .unit = "m",
           .title = "perimeter",
           .definition = "a patch's perimeter, as the table's perimeter_m",
           .needs_metres = true,
           .has_statistics = false,
           .make = make_measure<FromSums<perimeter_m>>},
          {.name = "para",
           .unit = "m/ha",
           .title = "perimeter-area ratio",
           .definition = "a patch's perimeter over its area",
           .needs_metres = true,
           .has_statistics = false,
           .make = make_measure<FromSize<para>>},
          {.name = "shape",
           .title = "shape index",
           .definition = "a patch's perimeter over the least that its cells could have",
           .has_statistics = false,
           .make = make_measure<FromSize<shape>>},
          {.name = "frac",
           .title = "fractal dimension",
           .definition = "2 ln(perimeter / 4) / ln(area), in m and m²",
           .needs_metres = true,
           .has_statistics = false,
           .make = make_measure<FromSize<frac>>},
          {.name = "core",
           .unit = "ha",
           .title = "core area",
           .definition = "a patch's core area, as the table's core_ha",
           .needs_metres = true,
           .has_statistics = false,
           .needs = {.cores = true},
           .make = make_measure<FromSums<core_ha>>},
          {.name = "ncore",
           .title = "cores",
           .definition = "the number of a patch's disjunct cores, as the table's cores",
           .has_statistics = false,
           .needs = {.cores = true},
           .make = make_measure<FromSums<core_count>>},
          {.name = "cai",
           .unit = "%",
           .title = "core area index",
           .definition = "the share of a patch that is core",
           .has_statistics = false,
           .needs = {.cores = true},
           .make = make_measure<FromSums<core_share>>}};
}

}  // namespace patchcensus
