#include "regions/mask.h"

#include <gmock/gmock.h>

#include <random>

#include "regions/region_subset.h"

namespace patchcensus {
namespace {

using testing::ElementsAre;

// Rows count southwards, as on most maps.
RegionSet placed(std::vector<Polygon> polygons, const Rect& window) {
  for (Polygon& polygon : polygons) {
    for (Ring& ring : polygon) {
      ring.push_back(ring.front());
      for (Vertex& vertex : ring) vertex.y = -vertex.y;
    }
  }
  return RegionSet::place({{"a", polygons}}, {.transform = {0, 1, 0, 0, 0, -1}}, window).value();
}

std::vector<std::string> picture(const RegionSet& set, const Rect& rect) {
  const Mask mask(set, set.placed_polygons(), rect);
  std::vector<std::string> rows(rect.rows, std::string(rect.cols, '.'));
  for (const RowSpan& span : mask.spans_of_rows(rect.row, rect.end_row())) {
    const size_t count = span.end_col - span.col;
    rows[span.row - rect.row].replace(span.col - rect.col, count, count, '#');
  }
  return rows;
}

TEST(Mask, HasHolesAndUnitesPolygonsThatOverlap) {
  const Rect all{0, 0, 7, 3};
  const Polygon ring{{{0, 0}, {4, 0}, {4, 3}, {0, 3}}, {{1, 1}, {2, 1}, {2, 2}, {1, 2}}};
  const Polygon arm{{{3, 1}, {9, 1}, {9, 2}, {3, 2}}};
  EXPECT_THAT(picture(placed({ring, arm}, all), all), ElementsAre("####...",  //
                                                                  "#.#####",  //
                                                                  "####..."));
}

TEST(Mask, TakesCentresOnItsEasternAndLevelEdgesWhicheverWayItTurns) {
  const Rect all{0, 0, 4, 4};
  Polygon square{{{0.5, 0.5}, {2.5, 0.5}, {2.5, 2.5}, {0.5, 2.5}}};
  for (int turn = 0; turn < 2; ++turn, std::ranges::reverse(square.front())) {
    EXPECT_THAT(picture(placed({square}, all), all), ElementsAre(".##.",  //
                                                                 ".##.",  //
                                                                 ".##.",  //
                                                                 "...."));
  }
}

TEST(Mask, ASubsetOfASubsetShowsWhatTheWholeSetDoes) {
  const Rect all{0, 0, 24, 24};
  std::mt19937_64 dice(1);
  const auto below = [&](int64_t limit) { return static_cast<int64_t>(dice() % limit); };
  for (int round = 0; round < 20'000; ++round) {
    Polygon polygon(1 + below(2), Ring(3 + below(20)));
    const double step = round % 2 == 0 ? 0.5 : 0.1;
    for (Ring& ring : polygon) {
      for (Vertex& v : ring) v = {step * below(32 / step) - 4, step * below(32 / step) - 4};
    }
    const RegionSet whole = placed({polygon}, all);
    RegionSet subset = whole;
    Rect rect = all;
    for (int level = 0; level < 2; ++level) {
      rect = intersect(rect, {rect.col + below(rect.cols), rect.row + below(rect.rows),
                              1 + below(16), 1 + below(16)});
      const auto placed_polygons = subset.placed_polygons_for(rect, rect, subset.placed_polygons());
      subset = decode_subset(encode_subset(subset, placed_polygons, rect), all).value();
      ASSERT_EQ(picture(subset, rect), picture(whole, rect)) << "round " << round;
    }
  }
}

TEST(Mask, AnyRectangleShowsItsPartOfTheWhole) {
  const Rect all{0, 0, 24, 24};
  std::mt19937_64 dice(1);
  const auto below = [&](int64_t limit) { return static_cast<int64_t>(dice() % limit); };
  for (int round = 0; round < 20'000; ++round) {
    Ring ring(3 + below(6));
    const double step = round % 2 == 0 ? 0.5 : 0.1;
    for (Vertex& v : ring) v = {step * below(32 / step) - 4, step * below(32 / step) - 4};
    const RegionSet set = placed({{ring}}, all);
    const int64_t col = below(24);
    const int64_t row = below(24);
    const Rect part{col, row, 1 + below(24 - col), 1 + below(24 - row)};

    std::vector<std::string> expected;
    size_t inside = 0;
    const auto whole = picture(set, all);
    for (int64_t y = row; y < part.end_row(); ++y) {
      inside += std::ranges::count(expected.emplace_back(whole[y].substr(col, part.cols)), '#');
    }
    ASSERT_EQ(picture(set, part), expected) << "round " << round;
    const Coverage coverage = Mask(set, set.placed_polygons(), all).coverage_of(part);
    ASSERT_EQ(coverage == Coverage::none, inside == 0) << "round " << round;
    ASSERT_EQ(coverage == Coverage::all, inside == part.cell_count()) << "round " << round;
  }
}

}  // namespace
}  // namespace patchcensus
