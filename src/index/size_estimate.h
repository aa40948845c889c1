// On a longitude/latitude map, a fold stores only how far each true area and length lies from an
// estimate: what it would be if the whole patch lay in the row of its first cell. Most patches span
// few rows, so that takes one to three bytes in place of five.
#pragma once

#include "grid/ground.h"
#include "grid/patch_batch.h"

namespace patchcensus::fold {

// Its arithmetic wraps round. Any estimate is right, if the writer and the reader make the same.
class SizeEstimate {
 public:
  SizeEstimate(const Ground& ground, const Rect& pack)
      : area_(pack, [&](int64_t row) { return ground.area(row); }),
        two_heights_(pack, [&](int64_t row) { return 2 * ground.height(row); }),
        two_widths_(pack, [&](int64_t row) { return ground.width(row) + ground.width(row + 1); }) {}

  // `first` is a cell, as in a PatchBatch. The amounts count as signed, since a term's are.
  [[nodiscard]] uint64_t area(uint32_t first, uint32_t cells) const {
    return area_.at(first) * with_sign(cells);
  }
  [[nodiscard]] uint64_t length(uint32_t first, uint32_t half_faces,
                                uint32_t half_upright_faces) const {
    return two_heights_.at(first) * with_sign(half_upright_faces) +
           two_widths_.at(first) * with_sign(half_faces - half_upright_faces);
  }

 private:
  // Through a pack's first, middle and last row. It is quicker to ask than the Ground.
  class Parabola {
   public:
    Parabola(const Rect& pack, auto size_of_row) : start_(size_of_row(pack.row)) {
      const int64_t half = (pack.rows - 1) / 2;
      if (half == 0) return;
      const auto rise = [&](int64_t rows) {
        return (Int128{size_of_row(pack.row + rows)} - start_) * one;
      };
      const Int128 bend = (rise(2 * half) - 2 * rise(half)) / (2 * half * half);
      slope_ = static_cast<uint64_t>(rise(half) / half - bend * half);
      bend_ = static_cast<uint64_t>(bend);
    }

    [[nodiscard]] uint64_t at(uint32_t cell) const {
      const uint64_t y = cell >> batch_side_bits;
      return start_ + (static_cast<int64_t>(y * (slope_ + y * bend_)) >> binary_places);
    }

   private:
    static constexpr int binary_places = 24;
    static constexpr int64_t one = 1 << binary_places;

    uint64_t start_;
    uint64_t slope_ = 0;
    uint64_t bend_ = 0;
  };

  static uint64_t with_sign(uint32_t amount) { return static_cast<int32_t>(amount); }

  Parabola area_;
  Parabola two_heights_;
  Parabola two_widths_;
};

}  // namespace patchcensus::fold
