#include "raster/spool.h"

#include <gtest/gtest.h>

namespace patchcensus {
namespace {

Code code_of_cell(int64_t col, int64_t row) {
  return static_cast<Code>((col * 7 + row * 13 + col / 1000) % 101);
}

// Each band has its own palette.
class Bands final : public CellSource {
 public:
  Bands(Shape shape, int64_t band_rows) : band_rows_(band_rows) { info_.shape = shape; }

  [[nodiscard]] const MapInfo& info() const override { return info_; }
  [[nodiscard]] Shape chunk_shape() const override { return {info_.shape.cols, band_rows_}; }

  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    const auto shift = static_cast<Code>(rect.row / band_rows_);
    cells.reset(rect);
    for (Code byte = 0; byte < 256; ++byte) cells.palette[byte] = byte - shift;
    for (int64_t row = rect.row; row < rect.end_row(); ++row) {
      for (int64_t col = rect.col; col < rect.end_col(); ++col) {
        *cells.at(col, row) = static_cast<uint8_t>(code_of_cell(col, row) + shift);
      }
    }
    return {};
  }

 private:
  MapInfo info_;
  int64_t band_rows_;
};

int64_t wrong_cells(const Cells& cells, const Rect& rect) {
  int64_t wrong = 0;
  for (int64_t row = rect.row; row < rect.end_row(); ++row) {
    for (int64_t col = rect.col; col < rect.end_col(); ++col) {
      wrong += cells.code_at(col, row) != code_of_cell(col, row) ? 1 : 0;
    }
  }
  return wrong;
}

TEST(Spool, GivesTheSameCellsAcrossItsPiecesAndBands) {
  for (const auto& [shape, band_rows] : {std::pair(Shape{300, 40}, 16),
                                         {{140'001, 35}, 16},
                                         {{1'100'000, 3}, 1},
                                         {{1500, 2900}, 1300}}) {
    const auto copy = spool(std::make_unique<Bands>(shape, band_rows), std::nullopt);
    ASSERT_TRUE(copy);
    Cells cells;
    for (const Rect& asked : {Rect{shape.cols - 5, shape.rows - 2, 5, 2},
                              {0, 0, shape.cols, band_rows},
                              {0, 0, 8192, 16},
                              {shape.cols / 3, 1, shape.cols, shape.rows}}) {
      const Rect rect = intersect(asked, (*copy)->info().rect());
      ASSERT_TRUE((*copy)->read(rect, cells));
      ASSERT_EQ(cells.rect(), rect);
      EXPECT_EQ(wrong_cells(cells, rect), 0) << shape.cols;
    }
  }
}

}  // namespace
}  // namespace patchcensus
