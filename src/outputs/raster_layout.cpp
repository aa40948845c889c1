#include "outputs/raster_layout.h"

namespace patchcensus {
namespace {

// A viewer draws a map of this side quickly enough without overviews.
constexpr int64_t viewable_side = 4096;

}  // namespace

std::vector<int64_t> RasterLayout::reductions() const {
  if (block_side != raster_block_side || std::max(bounds.cols, bounds.rows) <= viewable_side) {
    return {1};
  }
  return {1, 8, raster_block_side / least_block_side};
}

uint32_t RasterLayout::tile_at(size_t level, int64_t col, int64_t row) const {
  const int64_t block =
      (row - bounds.row) / block_side * blocks_across() + (col - bounds.col) / block_side;
  return static_cast<uint32_t>(level * blocks_in(bounds) + block);
}

Result<> check_raster_size(const Rect& bounds) {
  const uint64_t blocks = RasterLayout{bounds}.blocks_in(bounds);
  if (blocks <= max_raster_blocks) return {};
  return fail(Problem::bad_input,
              "A job's raster may have {0} blocks of {1} x {1} cells, and this one would have {2}; "
              "choose a smaller --window.",
              max_raster_blocks, raster_block_side, blocks);
}

}  // namespace patchcensus
