#include "paint/layout.h"

#include "metrics/size_metrics.h"

namespace patchcensus {

RasterLayout label_layout(const Job& job, const MapInfo& map, int64_t block_side) {
  if (job.labels == LabelWith::measure) {
    return {job.frame(map).bounds, block_side, ValueType::float64, undefined};
  }
  const bool is_float = job.labels == LabelWith::area || map.rect().cell_count() > UINT32_MAX;
  return {job.frame(map).bounds, block_side, is_float ? ValueType::float64 : ValueType::uint32,
          no_label};
}

double label_of(const Patch& patch, const Job& job, const MapInfo& map) {
  if (job.labels == LabelWith::area) return area_ha(map.cell, patch);
  return static_cast<double>(job.labels == LabelWith::cells ? patch.area_cells
                                                            : id_of(patch.first, map.shape.cols));
}

}  // namespace patchcensus
