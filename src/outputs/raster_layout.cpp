#include "outputs/raster_layout.h"

namespace patchcensus {

// An overview's tile is made from one block, and its side must be a multiple of the least.
std::vector<int64_t> RasterLayout::reductions() const {
  const int64_t coarsest = block_side / least_block_side;
  const int64_t side = std::max(bounds.cols, bounds.rows);
  std::vector<int64_t> steps{1};
  for (const int64_t step : {int64_t{8}, coarsest}) {
    const bool is_wanted = side > steps.back() * raster_block_side;
    if (is_wanted && step > steps.back() && coarsest % step == 0) steps.push_back(step);
  }
  return steps;
}

uint32_t RasterLayout::tile_at(size_t level, int64_t col, int64_t row) const {
  const int64_t block =
      (row - bounds.row) / block_side * blocks_across() + (col - bounds.col) / block_side;
  return static_cast<uint32_t>(level * blocks_in(bounds) + block);
}

Result<> check_raster_size(const Rect& bounds, int64_t block_side) {
  const uint64_t blocks = RasterLayout{bounds, block_side}.blocks_in(bounds);
  if (blocks <= max_raster_blocks) return {};
  return fail(Problem::bad_input,
              "A job's raster may have {0} blocks of {1} x {1} cells, and this one would have {2}; "
              "choose a smaller --window.",
              max_raster_blocks, block_side, blocks);
}

}  // namespace patchcensus
