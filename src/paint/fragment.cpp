#include "paint/fragment.h"

#include <algorithm>
#include <span>

#include "base/compression.h"

namespace patchcensus {
namespace {

void add_tile(LabelFragment& fragment, uint32_t number, std::span<const std::byte> cells) {
  thread_local Compressor compressor(/*level=*/1, {{ZSTD_c_checksumFlag, 1}});
  const std::string_view packed = compressor.compress(cells.data(), cells.size());
  fragment.tiles.push_back(
      {number, static_cast<uint32_t>(fragment.data.size()), static_cast<uint32_t>(packed.size())});
  fragment.data += packed;
}

// Every `step`th cell of a block, padded to a whole tile. Empty if all of them are no-data.
template <class Value>
std::span<const std::byte> sample(const Canvas& canvas, const Rect& block, int64_t step,
                                  int64_t side) {
  thread_local std::vector<Value> cells;
  const int64_t cols = divide_up(block.cols, step);
  const int64_t rows = divide_up(block.rows, step);
  if (cols < side || rows < side) cells.clear();
  cells.resize(side * side);
  for (int64_t y = 0; y < rows; ++y) {
    const double* from =
        &canvas.labels[(block.row + y * step - canvas.rect.row) * canvas.rect.cols + block.col -
                       canvas.rect.col];
    Value* to = &cells[y * side];
    for (int64_t x = 0; x < cols; ++x) to[x] = static_cast<Value>(from[x * step]);
  }
  if (std::ranges::all_of(cells, [](Value label) { return label == 0; })) return {};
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

void LabelFragment::append(const LabelFragment& other) {
  blocks += other.blocks;
  for (Tile tile : other.tiles) {
    tile.offset_bytes += data.size();
    tiles.push_back(tile);
  }
  data += other.data;
}

LabelFragment compress_canvas(const Canvas& canvas, const LabelLayout& layout) {
  LabelFragment fragment{.blocks = layout.blocks_in(canvas.rect)};
  const auto steps = layout.reductions();
  const auto cells_of = layout.is_float ? sample<double> : sample<uint32_t>;
  for_each_block(canvas.rect, layout.block_side, [&](const Rect& block) {
    for (size_t level = 0; level < steps.size(); ++level) {
      const auto cells = cells_of(canvas, block, steps[level], layout.block_side / steps[level]);
      if (!cells.empty()) add_tile(fragment, layout.tile_at(level, block.col, block.row), cells);
    }
  });
  return fragment;
}

// One block is compressed, and all of them point at its bytes.
LabelFragment compress_uniform(const Rect& rect, double label, const LabelLayout& layout) {
  if (label == no_label) return {.blocks = layout.blocks_in(rect)};
  const int64_t side = layout.block_side;
  LabelFragment fragment = compress_canvas(
      {{rect.col, rect.row, side, side}, std::vector<double>(side * side, label)}, layout);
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
