// The cells of a labelled map, unpacked from its fragments.
#pragma once

#include <zstd.h>

#include "base/check.h"
#include "paint/plain_painter.h"

namespace patchcensus {

class LabelCells {
 public:
  explicit LabelCells(const RasterLayout& layout)
      : labels(layout.bounds.cell_count()), layout_(layout) {}

  void add(const RasterFragment& fragment) {
    blocks += fragment.blocks;
    for (const RasterFragment::Tile& tile : fragment.tiles) {
      if (tile.number >= layout_.blocks_in(layout_.bounds)) continue;  // Of an overview.
      const char* bytes = &fragment.data[tile.offset_bytes];
      with_value_type(layout_.type, [&](auto zero) { unpack<decltype(zero)>(tile, bytes); });
    }
  }

  bool operator==(const LabelCells& other) const {
    const auto are_same = [](double a, double b) {
      return a == b || (std::isnan(a) && std::isnan(b));
    };
    return std::ranges::equal(labels, other.labels, are_same) && blocks == other.blocks;
  }

  std::vector<double> labels;  // A cell that is painted twice holds the sum.
  uint64_t blocks = 0;

 private:
  template <class Value>
  void unpack(const RasterFragment::Tile& tile, const char* bytes) {
    const int64_t side = layout_.block_side;
    std::vector<Value> values(side * side);
    const size_t size = values.size() * sizeof(Value);
    CHECK(ZSTD_decompress(values.data(), size, bytes, tile.size_bytes) == size, "a tile is broken");
    const int64_t across = layout_.blocks_across();
    const Rect block =
        intersect({tile.number % across * side, tile.number / across * side, side, side},
                  {0, 0, layout_.bounds.cols, layout_.bounds.rows});
    for (int64_t y = 0; y < block.rows; ++y) {
      for (int64_t x = 0; x < block.cols; ++x) {
        labels[(block.row + y) * layout_.bounds.cols + block.col + x] += values[y * side + x];
      }
    }
  }

  RasterLayout layout_;
};

inline LabelCells plain_labels(const CellSource& map, const Job& job, const RasterLayout& layout) {
  LabelCells cells(layout);
  const auto keep = [&](const RasterFragment& fragment) {
    cells.add(fragment);
    return Result<>();
  };
  CHECK(paint_plainly(map, job, layout, {keep}), "the map cannot be painted");
  return cells;
}

}  // namespace patchcensus
