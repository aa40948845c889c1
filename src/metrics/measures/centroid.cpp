// The mean position of a patch's cells.
#include "metrics/measure_of.h"
#include "metrics/position_sums.h"

namespace patchcensus {
namespace {

struct Centroid : PositionSums {
  void finish(const State& sums, const FinishedPatch& patch, std::span<double> values) const {
    if (job.circles_the_globe(patch.facts)) return;
    const Uint128 one_turn = 2 * sums.size * job.map.shape.cols;
    const Uint128 cols = sums.cols < one_turn ? sums.cols : sums.cols - one_turn;
    std::ranges::copy(transformed(job.map.transform, sums.mean(cols), sums.mean(sums.rows)),
                      values.begin());
  }
};

}  // namespace

std::vector<MeasureKind> centroid_measures() {
  return {{.name = "centroid",
           .columns = {"centroid_x", "centroid_y"},
           .title = "centroid",
           .definition = "the mean position of a patch's cells, in the map's coordinates",
           .has_statistics = false,
           .needs = {.cells = true},
           .make = make_measure<Centroid>}};
}

}  // namespace patchcensus
