// A rectangle of cells in memory: one byte each, and a palette that says what each byte means.
//
// The palette belongs to these cells alone. So 16-bit codes, masks and all 256 byte values fit
// without a first pass over the map to find out which classes it holds.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "base/result.h"
#include "grid/rect.h"

namespace patchcensus {

// A class, as the raster names it: any 8- or 16-bit value, signed or not.
using Code = int32_t;
inline constexpr Code min_code = -32768;
inline constexpr Code max_code = 65535;
inline constexpr Code no_data = max_code + 1;
inline constexpr size_t max_classes = 255;

// Land that is in no patch. It is labeled, merged and added up like a class, so that its area is
// exact wherever a class's is. No table, digest or median takes its patches, and a Landscape
// (metrics/landscape.h) keeps only its size. No stored map holds it.
inline constexpr Code background_code = min_code - 1;

[[nodiscard]] constexpr bool is_class(Code code) {
  return code >= min_code && code <= max_code;
}

// Several bytes may stand for one code, and a palette may name codes that no cell holds.
using Palette = std::array<Code, 256>;

// Each byte stands for itself.
[[nodiscard]] constexpr Palette plain_palette() {
  Palette palette{};
  for (Code code = 0; code < 256; ++code) palette[code] = code;
  return palette;
}

class Cells {
 public:
  // Vector code may read this many bytes before the first cell and after the last.
  static constexpr size_t slack_bytes = 128;

  // Makes room for `rect`, keeping the memory it has. The bytes are then unspecified.
  void reset(const Rect& rect) {
    rect_ = rect;
    const size_t size = rect.cell_count() + 2 * slack_bytes;
    if (bytes_.size() < size) bytes_.resize(size);
  }

  [[nodiscard]] const Rect& rect() const { return rect_; }

  // Gives the same cells other column and row numbers.
  void move_to(int64_t col, int64_t row) { rect_ = {col, row, rect_.cols, rect_.rows}; }

  // Rows follow one another with no gap.
  [[nodiscard]] uint8_t* data() { return bytes_.data() + slack_bytes; }
  [[nodiscard]] const uint8_t* data() const { return bytes_.data() + slack_bytes; }

  // In the whole raster's coordinates.
  [[nodiscard]] uint8_t* at(int64_t col, int64_t row) { return data() + offset(col, row); }
  [[nodiscard]] const uint8_t* at(int64_t col, int64_t row) const {
    return data() + offset(col, row);
  }
  void fill(const Rect& part, uint8_t byte) {
    for (int64_t row = part.row; row < part.end_row(); ++row) {
      std::fill_n(at(part.col, row), part.cols, byte);
    }
  }
  [[nodiscard]] Code code_at(int64_t col, int64_t row) const { return palette[*at(col, row)]; }

  Palette palette = plain_palette();

 private:
  [[nodiscard]] int64_t offset(int64_t col, int64_t row) const {
    return (row - rect_.row) * rect_.cols + (col - rect_.col);
  }

  Rect rect_;
  std::vector<uint8_t> bytes_;
};

// Which of the 256 bytes occur in `rect`.
[[nodiscard]] std::array<bool, 256> bytes_in_use(const Cells& cells, const Rect& rect);

[[nodiscard]] tl::unexpected<Error> too_many_classes();

}  // namespace patchcensus
