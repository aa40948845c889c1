#include "grid/ruler.h"

#include <gtest/gtest.h>

#include <random>

namespace patchcensus {
namespace {

MapInfo world(double step_deg, double flattening = 1 / 298.257223563) {
  MapInfo map{.shape = {std::llround(360 / step_deg), std::llround(180 / step_deg)}};
  map.lay_on({6'378'137, flattening, 90, -step_deg, step_deg});
  return map;
}

// The lengths are PROJ's.
TEST(Ruler, PointsThatAreNearlyOppositeHaveTheirGeodesic) {
  const MapInfo map = world(0.5);
  const Ruler ruler(map, map.cell);
  EXPECT_NEAR(ruler.metres(ruler.squared(179, 180, 360)), 20003931.459, 0.01);
  EXPECT_NEAR(ruler.metres(ruler.squared(179, 180, 359)), 19980861.909, 0.01);
  EXPECT_NEAR(ruler.metres(ruler.squared(120, 238, 359)), 19937755.940, 0.01);
  EXPECT_NEAR(ruler.metres(ruler.squared(0, 359, 7)), 19948110.521, 0.01);
}

// The search for neighbours relies on each of these.
TEST(Ruler, ADistanceGrowsWithTheColumnsAndLiesWithinItsBounds) {
  for (const double flattening : {0.0, 1 / 298.257223563, 0.1}) {
    const MapInfo map = world(0.1, flattening);
    const Ruler ruler(map, map.cell);
    std::mt19937_64 dice(1);
    for (int i = 0; i < 20'000; ++i) {
      const auto up_to = [&](int64_t most) { return static_cast<int64_t>(dice() % most); };
      const int64_t row = up_to(1800);
      const int64_t other =
          i % 3 == 0 ? 1799 - row : std::min<int64_t>(1799, row + up_to(1 << i % 12));
      const int64_t cols = i % 5 == 0 ? 1799 - up_to(30) : up_to(1 << i % 11);
      const auto apart = static_cast<double>(cols);
      const double squared = ruler.squared(row, other, apart);
      SCOPED_TRACE(testing::Message()
                   << flattening << ": " << row << ", " << other << ", " << cols);
      ASSERT_EQ(squared, ruler.squared(other, row, apart));
      ASSERT_LT(squared, ruler.squared(row, other, apart + 1));
      ASSERT_LE(ruler.least_squared(row, other, other, apart), squared * (1 + 1e-12));
      ASSERT_TRUE(ruler.reach({0, row, 1, 1}, squared).contains({cols, other, 1, 1}));
      const auto rows =
          ruler.between(static_cast<double>(row) + 0.5, static_cast<double>(other) + 0.5);
      ASSERT_TRUE(ruler.are_within(rows, apart, squared));
      ASSERT_FALSE(ruler.are_within(rows, apart + 1, squared));
    }
  }
}

TEST(Ruler, EqualDistancesOnOblongCellsTie) {
  for (const double width_m : {10.0, 0.1, 3.048}) {
    const MapInfo map{.shape = {99, 99}, .cell = {width_m, 3 * width_m}};
    const Ruler ruler(map, map.cell);
    EXPECT_EQ(ruler.squared(0, 1, 4), ruler.squared(0, 0, 5));
    EXPECT_EQ(ruler.squared(0, 4, 5), ruler.squared(0, 0, 13));
  }
}

}  // namespace
}  // namespace patchcensus
