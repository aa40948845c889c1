// Small maps in memory, drawn or random.
#pragma once

#include <algorithm>
#include <random>
#include <string>
#include <vector>

#include "grid/source.h"

namespace patchcensus {

class DrawnMap final : public CellSource {
 public:
  DrawnMap(Shape shape, std::vector<Code> codes) : codes_(std::move(codes)) { about.shape = shape; }

  // Each character is its own code, digits count from zero, and a dot is no-data.
  static DrawnMap draw(const std::vector<std::string>& rows) {
    std::vector<Code> codes;
    for (const std::string& row : rows) {
      for (const char c : row) {
        codes.push_back(c == '.' ? no_data : (std::isdigit(c) ? c - '0' : c));
      }
    }
    return {{static_cast<int64_t>(rows[0].size()), static_cast<int64_t>(rows.size())}, codes};
  }

  // From pure noise to large blobs, in a few of `palette`'s codes.
  static DrawnMap random(Shape shape, std::vector<Code> palette, std::mt19937_64& dice) {
    std::ranges::shuffle(palette, dice);
    palette.resize(1 + dice() % palette.size());
    const uint64_t copy_percent = dice() % 100;
    std::vector<Code> codes(shape.cols * shape.rows);
    for (int64_t i = 0; i < shape.cols * shape.rows; ++i) {
      const int64_t neighbour = i - (dice() % 2 == 0 ? 1 : shape.cols);
      const bool copies = neighbour >= 0 && dice() % 100 < copy_percent;
      codes[i] = copies ? codes[neighbour] : palette[dice() % palette.size()];
    }
    return {shape, codes};
  }

  // The same with each cell blown up to a block, and one cell in `speck_odds` made class 1.
  static DrawnMap blocky(Shape shape, int64_t side, uint64_t speck_odds,
                         const std::vector<Code>& palette, std::mt19937_64& dice) {
    const Shape coarse{divide_up(shape.cols, side), divide_up(shape.rows, side)};
    const DrawnMap blocks = random(coarse, palette, dice);
    std::vector<Code> codes;
    for (int64_t row = 0; row < shape.rows; ++row) {
      for (int64_t col = 0; col < shape.cols; ++col) {
        codes.push_back(dice() % speck_odds == 0 ? 1 : blocks.code_at(col / side, row / side));
      }
    }
    return {shape, codes};
  }

  [[nodiscard]] const MapInfo& info() const override { return about; }
  [[nodiscard]] Shape chunk_shape() const override { return chunk; }

  // Gives out bytes in the order in which codes turn up, so palettes differ from chunk to chunk.
  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    cells.reset(rect);
    cells.palette.fill(no_data);
    auto* const known = cells.palette.begin();
    auto* end = known;
    for (int64_t row = rect.row; row < rect.end_row(); ++row) {
      for (int64_t col = rect.col; col < rect.end_col(); ++col) {
        const Code code = code_at(col, row);
        auto* const entry = std::find(known, end, code);
        if (entry == end) *end++ = code;
        *cells.at(col, row) = static_cast<uint8_t>(entry - known);
      }
    }
    return {};
  }

  MapInfo about;
  Shape chunk{1024, 1024};

 private:
  [[nodiscard]] Code code_at(int64_t col, int64_t row) const {
    return codes_[row * about.shape.cols + col];
  }

  std::vector<Code> codes_;
};

inline LonLatGrid on_earth(double top_deg, double row_step_deg, double col_step_deg) {
  return {6'378'137, 1 / 298.257223563, top_deg, row_step_deg, col_step_deg};
}

}  // namespace patchcensus
