// The shape of a raster that a job writes, and the type of its cells.
//
// It covers the job's window exactly, in square blocks counted from the window's own corner. Each
// block is stored as one TIFF tile at full size and, on a large map, one for each overview. So
// whoever computes a block can finish it alone.
#pragma once

#include <optional>
#include <vector>

#include "base/result.h"
#include "grid/geotransform.h"
#include "grid/rect.h"

namespace patchcensus {

inline constexpr int64_t raster_block_side = 512;
inline constexpr int64_t least_block_side = 16;  // TIFF wants multiples of this.

// Whoever completes a raster remembers where each of its blocks lies.
inline constexpr uint64_t max_raster_blocks = 1 << 21;

enum class ValueType { uint8, uint32, float32, float64 };

struct RasterLayout {
  Rect bounds;
  int64_t block_side = raster_block_side;
  ValueType type = ValueType::uint32;
  double no_value = 0;  // The no-data value. It may be NaN.

  // For bytes, the colour of each value from 0 on, as 0xRRGGBB. The file holds these itself, so
  // they show in any viewer.
  std::vector<uint32_t> colours;

  // Set if the cells are not the map's own. The bounds then count the raster's cells.
  std::optional<Geotransform> transform;

  [[nodiscard]] int64_t blocks_across() const { return divide_up(bounds.cols, block_side); }
  [[nodiscard]] uint64_t blocks_in(const Rect& rect) const {
    return divide_up(rect.cols, block_side) * divide_up(rect.rows, block_side);
  }

  // How many cells along a side each level takes as one. The first level is the map itself.
  [[nodiscard]] std::vector<int64_t> reductions() const;

  // Tiles are numbered level by level, and within a level row by row.
  [[nodiscard]] uint64_t tile_count() const { return reductions().size() * blocks_in(bounds); }
  [[nodiscard]] uint32_t tile_at(size_t level, int64_t col, int64_t row) const;
  [[nodiscard]] size_t level_of(uint32_t tile) const { return tile / blocks_in(bounds); }
};

// Calls `use` with a zero of that type.
auto with_value_type(ValueType type, const auto& use) {
  if (type == ValueType::uint8) return use(uint8_t{});
  if (type == ValueType::uint32) return use(uint32_t{});
  return type == ValueType::float32 ? use(float{}) : use(double{});
}

// Refuses a raster that would have too many blocks.
[[nodiscard]] Result<> check_raster_size(const Rect& bounds,
                                         int64_t block_side = raster_block_side);

}  // namespace patchcensus
