#include "outputs/fragment.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <span>

#include "base/compression.h"

namespace patchcensus {
namespace {

void add_tile(RasterFragment& fragment, uint32_t number, std::span<const std::byte> cells) {
  thread_local Compressor compressor(/*level=*/1, {{ZSTD_c_checksumFlag, 1}});
  const std::string_view packed = compressor.compress(cells.data(), cells.size());
  fragment.tiles.push_back({number, fragment.data.size(), static_cast<uint32_t>(packed.size())});
  fragment.data += packed;
}

template <class Value>
bool is_same(Value a, Value b) {
  return a == b || (std::isnan(a) && std::isnan(b));
}

// Every `step`th cell of a block, padded to a whole tile. Empty if all of them are no-data.
template <class Stored, class Value>
std::span<const std::byte> sample(const Canvas<Value>& canvas, const Rect& block, int64_t step,
                                  const RasterLayout& layout) {
  const int64_t side = layout.block_side / step;
  const auto blank = static_cast<Stored>(layout.no_value);
  thread_local std::vector<Stored> cells;
  const int64_t cols = divide_up(block.cols, step);
  const int64_t rows = divide_up(block.rows, step);
  if (cols < side || rows < side) cells.clear();
  cells.resize(side * side, blank);
  for (int64_t y = 0; y < rows; ++y) {
    const Value* from = &canvas.values[(block.row + y * step - canvas.rect.row) * canvas.rect.cols +
                                       block.col - canvas.rect.col];
    Stored* to = &cells[y * side];
    for (int64_t x = 0; x < cols; ++x) to[x] = static_cast<Stored>(from[x * step]);
  }
  if (std::ranges::all_of(cells, [blank](Stored value) { return is_same(value, blank); }))
    return {};
  return std::as_bytes(std::span(cells));
}

void for_each_block(const Rect& rect, int64_t side, const std::function<void(const Rect&)>& use) {
  for (int64_t row = rect.row; row < rect.end_row(); row += side) {
    for (int64_t col = rect.col; col < rect.end_col(); col += side) {
      use(intersect(rect, {col, row, side, side}));
    }
  }
}

}  // namespace

void RasterFragment::append(const RasterFragment& other, const RasterLayout& layout, size_t level) {
  if (level == 0) blocks += other.blocks;
  std::map<uint64_t, uint64_t> new_offsets;
  for (const Tile& tile : other.tiles) {
    if (layout.level_of(tile.number) != level) continue;
    const auto [moved, is_new] = new_offsets.try_emplace(tile.offset_bytes, data.size());
    if (is_new) data.append(other.data, tile.offset_bytes, tile.size_bytes);
    tiles.push_back({tile.number, moved->second, tile.size_bytes});
  }
}

template <class Value>
RasterFragment compress_canvas(const Canvas<Value>& canvas, const RasterLayout& layout) {
  RasterFragment fragment{.blocks = layout.blocks_in(canvas.rect)};
  const auto steps = layout.reductions();
  for_each_block(canvas.rect, layout.block_side, [&](const Rect& block) {
    for (size_t level = 0; level < steps.size(); ++level) {
      const auto cells = with_value_type(layout.type, [&](auto zero) {
        return sample<decltype(zero)>(canvas, block, steps[level], layout);
      });
      if (!cells.empty()) add_tile(fragment, layout.tile_at(level, block.col, block.row), cells);
    }
  });
  return fragment;
}

template RasterFragment compress_canvas(const Canvas<uint8_t>&, const RasterLayout&);
template RasterFragment compress_canvas(const Canvas<uint32_t>&, const RasterLayout&);
template RasterFragment compress_canvas(const Canvas<float>&, const RasterLayout&);
template RasterFragment compress_canvas(const Canvas<double>&, const RasterLayout&);

// One block is compressed, and all of them point at its bytes.
RasterFragment compress_uniform(const Rect& rect, double value, const RasterLayout& layout) {
  if (is_same(value, layout.no_value)) return {.blocks = layout.blocks_in(rect)};
  const int64_t side = layout.block_side;
  RasterFragment fragment = compress_canvas(
      Canvas<double>{{rect.col, rect.row, side, side}, std::vector<double>(side * side, value)},
      layout);
  const auto models = std::exchange(fragment.tiles, {});
  for_each_block(rect, side, [&](const Rect& block) {
    for (size_t level = 0; level < models.size(); ++level) {
      fragment.tiles.push_back(models[level]);
      fragment.tiles.back().number = layout.tile_at(level, block.col, block.row);
    }
  });
  fragment.blocks = layout.blocks_in(rect);
  return fragment;
}

}  // namespace patchcensus
