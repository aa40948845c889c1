// ENN: the distance to the nearest other patch of the class, and that patch's id.
// measuring/halo.h finds it.
#include "metrics/measure_of.h"

namespace patchcensus {
namespace {

struct NearestNeighbour {
  const MeasureContext& job;

  void finish(const FinishedPatch& patch, std::span<double> values) const {
    if (!patch.nearest.exists()) return;
    values[0] = job.ruler.metres(patch.nearest.squared);
    values[1] = static_cast<double>(id_of(patch.nearest.patch, job.map.shape.cols));
  }
};

}  // namespace

std::vector<MeasureKind> enn_measures() {
  return {{.name = "enn",
           .columns = {"enn", "enn_id"},
           .unit = "m",
           .title = "nearest neighbour",
           .definition = "the distance from a patch to the nearest other one of its class, between "
                         "the centres of cells",
           .why_null = "each is the only patch of its class",
           .needs_metres = true,
           .needs = {.cells = true, .whole_patches = true, .nearest = true},
           .make = make_measure<NearestNeighbour>}};
}

}  // namespace patchcensus
