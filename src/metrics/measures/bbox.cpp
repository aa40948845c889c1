// A patch's bounding box, in the map's coordinates.
#include "metrics/measure_of.h"

namespace patchcensus {
namespace {

struct BoundingBox {
  const MeasureContext& job;

  // On a rotated map, any corner may be the extreme one.
  void finish(const FinishedPatch& patch, std::span<double> values) const {
    const Rect& box = patch.facts.box;
    for (const int64_t col : {box.col, box.end_col()}) {
      for (const int64_t row : {box.row, box.end_row()}) {
        const auto corner =
            transformed(job.map.transform, static_cast<double>(col), static_cast<double>(row));
        for (const size_t axis : {0, 1}) {
          values[axis] = std::fmin(values[axis], corner[axis]);
          values[axis + 2] = std::fmax(values[axis + 2], corner[axis]);
        }
      }
    }
  }
};

}  // namespace

std::vector<MeasureKind> bbox_measures() {
  return {{.name = "bbox",
           .columns = {"xmin", "ymin", "xmax", "ymax"},
           .title = "bounding box",
           .definition = "the box round a patch's cells, in the map's coordinates",
           .has_statistics = false,
           .needs = {.cells = true},
           .make = make_measure<BoundingBox>}};
}

}  // namespace patchcensus
