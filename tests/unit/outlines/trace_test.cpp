#include "outlines/trace.h"

#include <gmock/gmock.h>
#include <random>

#include "outlines/plain_outline.h"

namespace patchcensus {
namespace {

Corners corners_of(const std::set<Place>& cells) {
  Corners corners;
  for (const Place cell : cells) {
    const auto col = static_cast<int32_t>(col_of(cell));
    add_corners({{{static_cast<int32_t>(row_of(cell)), col, col + 1}}}, corners);
  }
  simplify(corners);
  return corners;
}

Outline outline_of(const std::vector<std::string>& picture) {
  std::set<Place> cells;
  for (size_t row = 0; row < picture.size(); ++row) {
    for (size_t col = 0; col < picture[row].size(); ++col) {
      if (picture[row][col] == 'F') cells.insert(row << 32 | col);
    }
  }
  return trace_outline(corners_of(cells)).value();
}

// Each corner is two digits: its column and its row.
CornerRing ring(const std::vector<std::string>& corners) {
  CornerRing places;
  places.reserve(corners.size());
  for (const std::string& text : corners) places.push_back(place_of(text[0] - '0', text[1] - '0'));
  return places;
}

TEST(Outline, CellsThatTouchAtACornerAreTwoPolygons) {
  EXPECT_EQ(outline_of({".F",  //
                        "F."}),
            (Outline{{ring({"10", "11", "21", "20"})}, {ring({"01", "02", "12", "11"})}}));
}

TEST(Outline, AShellThatWouldTouchItselfGetsAHole) {
  EXPECT_EQ(
      outline_of({"FFF",  //
                  "F.F",  //
                  "FF."}),
      (Outline{{ring({"00", "03", "23", "22", "32", "30"}), ring({"11", "21", "22", "12"})}}));
}

TEST(Outline, EverySetOfFourByFourCellsMatchesThePlainTwin) {
  for (uint32_t bits = 0; bits < 1 << 16; ++bits) {
    std::set<Place> cells;
    for (int i = 0; i < 16; ++i) {
      if ((bits >> i & 1) == 1) cells.insert(place_of(i % 4, i / 4));
    }
    const Corners corners = corners_of(cells);
    ASSERT_EQ(cells_within(corners), cells.size());
    ASSERT_EQ(trace_outline(corners), outline_plainly(cells)) << bits;
  }
}

// They may come from another node. Those of overlapping rectangles pass the first checks.
TEST(Outline, CornersOfNoCellsDoNoHarm) {
  EXPECT_FALSE(trace_outline({{place_of(0, 0), 1}, {place_of(1, 0), -1}}));
  for (uint64_t seed = 0; seed < 20'000; ++seed) {
    std::mt19937_64 dice(seed);
    const auto line = [&] { return static_cast<int64_t>(dice() % 5); };
    Corners corners;
    for (uint64_t left = dice() % 8; left > 0; --left) {
      const std::array cols{line(), line()};
      for (const int64_t row : {line(), line()}) {
        for (const int64_t col : cols) corners.push_back({place_of(col, row), line() < 2 ? 1 : -1});
      }
    }
    simplify(corners);
    std::ignore = trace_outline(corners);
  }
}

}  // namespace
}  // namespace patchcensus
