#include "raster/vector/check_polygons.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>
#include <numbers>
#include <random>

#include "raster/vector/region_geometry.h"
#include "regions/simple_ring.h"

namespace patchcensus {
namespace {

// On a coarse lattice, edges often touch, overlap or turn back. A step of 0.1 adds rounding.
TEST(CheckPolygons, TheQuickProofPassesOnlyWhatGeosPasses) {
  ASSERT_TRUE(load_gdal());
  std::mt19937_64 dice(1);
  int valid = 0;
  int proved = 0;
  for (int round = 0; round < 50'000; ++round) {
    const double step = round % 2 == 0 ? 1 : 0.1;
    const auto coordinate = [&] { return step * static_cast<double>(dice() % 6); };
    Polygon polygon{Ring(3 + dice() % 7)};
    for (Vertex& v : polygon[0]) v = {coordinate(), coordinate()};
    polygon[0].push_back(polygon[0].front());
    const bool is_valid = GDAL(OGR_G_IsValid)(geometry_of({&polygon, 1}).get()) == 1;
    const bool is_proved = is_surely_simple(polygon[0]);
    ASSERT_TRUE(is_valid || !is_proved) << "round " << round;
    valid += is_valid ? 1 : 0;
    proved += is_proved ? 1 : 0;
  }
  EXPECT_GT(proved, 0.95 * valid);
}

TEST(CheckPolygons, TheQuickProofPassesOnlyTheHolesThatGeosPasses) {
  ASSERT_TRUE(load_gdal());
  std::mt19937_64 dice(2);
  int proved = 0;
  for (int round = 0; round < 20'000; ++round) {
    Polygon polygon{{{2, 2}, {30, 2}, {30, 30}, {16, 20}, {2, 30}, {2, 2}}};
    for (uint64_t holes = 1 + dice() % 3; holes > 0; --holes) {
      const uint64_t side = dice() % 2 == 0 ? 3 : 16;
      const std::array corner{dice() % (34 - side), dice() % (34 - side)};
      const auto along = [&](int axis) {
        return static_cast<double>(corner[axis] + dice() % side);
      };
      Ring& hole = polygon.emplace_back(3);
      for (Vertex& v : hole) v = {along(0), along(1)};
      hole.push_back(hole.front());
    }
    if (!is_surely_valid(polygon)) continue;
    ASSERT_EQ(GDAL(OGR_G_IsValid)(geometry_of({&polygon, 1}).get()), 1) << "round " << round;
    ++proved;
  }
  EXPECT_GT(proved, 2'000);
}

TEST(CheckPolygons, TheFirstInvalidRegionIsNamedWhicheverThreadFindsIt) {
  constexpr int vertices = 500;
  Ring circle;
  for (int i = 0; i <= vertices; ++i) {
    const double angle = 2 * std::numbers::pi * (i % vertices) / vertices;
    circle.push_back({std::cos(angle), std::sin(angle)});
  }
  std::vector<Region> regions(200, {"", {{circle}}});
  EXPECT_TRUE(check_polygons(regions, TimeLimit(3)));
  for (size_t i = 150; i < regions.size(); ++i) {
    regions[i].name = fmt::format("bent {}", i);
    regions[i].polygons[0][0][i] = {0, -2};
  }
  EXPECT_THAT(check_polygons(regions, TimeLimit(3)).error().message,
              testing::HasSubstr("'bent 150' has an invalid polygon"));
}

}  // namespace
}  // namespace patchcensus
