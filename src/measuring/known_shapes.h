// Remembers what the measures of shape gave for small patches. Four fifths of all patches fit in
// 8 x 8 cells, and a few thousand shapes make up two thirds of them.
#pragma once

#include <bit>
#include <optional>

#include "metrics/measure.h"

namespace patchcensus {

struct SmallShape {
  uint64_t cells = 0;  // A byte for each row.

  // The bits in the numbers of its columns and of its rows. They decide how a position within the
  // patch is rounded, and so the last bit of its GYRATE.
  uint64_t magnitudes = 0;

  [[nodiscard]] static std::optional<SmallShape> of(const PatchPiece& piece) {
    const auto width = [](int64_t line) { return std::bit_width(static_cast<uint64_t>(line)); };
    const Rect& box = piece.box;
    if (std::max(box.cols, box.rows) > 8 || width(box.col) != width(box.end_col()) ||
        width(box.row) != width(box.end_row())) {
      return std::nullopt;
    }
    SmallShape shape{.magnitudes = uint64_t{64} * width(box.col) + width(box.row)};
    for (const CellRun& run : piece.runs) {
      const int64_t first = 8 * (run.row - box.row) + run.col - box.col;
      shape.cells |= ((uint64_t{1} << run.length()) - 1) << first;
    }
    return shape;
  }
  bool operator==(const SmallShape&) const = default;
};

// A cache in which each shape has one slot. It starts small, as a job may have a million regions.
class KnownShapes {
 public:
  // The shape's `width` values, and whether they are known. If not, the caller must set them.
  [[nodiscard]] std::pair<double*, bool> find(SmallShape shape, size_t width) {
    if (misses_ >= shapes_.size() && shapes_.size() < most_slots) {
      shapes_.assign(std::max<size_t>(8 * shapes_.size(), 8), {});
      values_.resize(shapes_.size() * width);
    }
    const uint64_t hash = (shape.cells ^ shape.cells >> 29) * 0x9e3779b97f4a7c15;
    const size_t slot = hash >> 48 & (shapes_.size() - 1);
    const bool is_known = std::exchange(shapes_[slot], shape) == shape;
    misses_ += is_known ? 0 : 1;
    return {&values_[slot * width], is_known};
  }

 private:
  static constexpr size_t most_slots = 1 << 15;

  size_t misses_ = 0;
  std::vector<SmallShape> shapes_;
  std::vector<double> values_;
};

}  // namespace patchcensus
