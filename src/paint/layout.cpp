#include "paint/layout.h"

#include "metrics/size_metrics.h"

namespace patchcensus {
namespace {

// A viewer draws a map of this side quickly enough without overviews.
constexpr int64_t viewable_side = 4096;

}  // namespace

std::vector<int64_t> LabelLayout::reductions() const {
  if (block_side != labelled_block_side || std::max(bounds.cols, bounds.rows) <= viewable_side) {
    return {1};
  }
  return {1, 8, labelled_block_side / least_block_side};
}

uint32_t LabelLayout::tile_at(size_t level, int64_t col, int64_t row) const {
  const int64_t block =
      (row - bounds.row) / block_side * blocks_across() + (col - bounds.col) / block_side;
  return static_cast<uint32_t>(level * blocks_in(bounds) + block);
}

LabelLayout label_layout(const Job& job, const MapInfo& map, int64_t block_side) {
  return {job.frame(map).bounds, block_side,
          job.labels == LabelWith::area || map.rect().cell_count() > UINT32_MAX};
}

double label_of(const Patch& patch, const Job& job, const MapInfo& map) {
  if (job.labels == LabelWith::area) return area_ha(map.cell, patch);
  return static_cast<double>(job.labels == LabelWith::cells ? patch.area_cells
                                                            : id_of(patch.first, map.shape.cols));
}

}  // namespace patchcensus
