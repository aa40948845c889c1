// Columns that follow from a patch's sums. Every census has their statistics already.
#include "metrics/measure_of.h"

namespace patchcensus {
namespace {

template <PatchMetric Which>
struct FromSize {
  const MeasureContext& job;

  void finish(const FinishedPatch& patch, std::span<double> values) const {
    const SizeValues all = job.sizes.measure(job.sizes.patch_size_of(patch.sums));
    values[0] = static_cast<double>(all.values[Which]) * job.sizes.unit_of(Which);
  }
};

struct CoreShare {
  const MeasureContext& job;

  static void finish(const FinishedPatch& patch, std::span<double> values) {
    values[0] =
        100 * static_cast<double>(patch.sums.core_size) / static_cast<double>(patch.sums.size());
  }
};

}  // namespace

std::vector<MeasureKind> ratios_measures() {
  return {{.name = "para",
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
          {.name = "cai",
           .unit = "%",
           .title = "core area index",
           .definition = "the share of a patch that is core",
           .has_statistics = false,
           .needs = {.cores = true},
           .make = make_measure<CoreShare>}};
}

}  // namespace patchcensus
