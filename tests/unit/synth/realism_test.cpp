#include <gtest/gtest.h>
#include <cmath>

#include "synth/geography.h"
#include "unit/synth/survey.h"

namespace patchcensus::synth {
namespace {

constexpr Code ocean = code_of(Cover::ocean);

struct Fragmentation {
  double mean_run_cells = 0;
  double patches_per_million = 0;
  double one_cell_share = 0;
  double exponent = 0;
};

// The real maps of docs/guide/synth.md.
constexpr Fragmentation ecuador{12.0, 7'673, 0.32, 1.90};
constexpr Fragmentation rhode_island{5.1, 35'063, 0.19, 2.04};
constexpr Fragmentation sao_tome{114, 748, 0.31, 1.96};

Fragmentation measure_land(const CellSource& map, const Rect& rect) {
  const std::string codes = read_bytes(map, rect);
  double runs = 0;
  for (size_t i = 0; i < codes.size(); ++i) {
    runs += codes[i] != ocean && (i % rect.cols == 0 || codes[i] != codes[i - 1]);
  }
  double cells = 0, patches = 0, single = 0, large = 0, log_sum = 0;
  for (const SurveyedPatch& patch : patches_in(map, rect)) {
    if (patch.code == ocean) continue;
    cells += patch.area_cells;
    ++patches;
    single += patch.area_cells == 1;
    if (patch.area_cells < 100) continue;
    ++large;
    log_sum += std::log(patch.area_cells / 99.5);
  }
  return {cells / runs, patches / cells * 1e6, single / patches, 1 + large / log_sum};
}

void expect_like(const Fragmentation& found, const Fragmentation& real) {
  EXPECT_NEAR(found.mean_run_cells / real.mean_run_cells, 1, 0.25);
  EXPECT_NEAR(found.patches_per_million / real.patches_per_million, 1, 0.25);
  EXPECT_NEAR(found.one_cell_share, real.one_cell_share, 0.06);
  EXPECT_NEAR(found.exponent, real.exponent, 0.15);
}

// The first square of 2 x 2 chart points that lies wholly in `land`.
Rect heart_of(Land land, const Geography& geography) {
  Plane points;
  for (int64_t row = 0; row < 128; ++row) {
    for (int64_t col = 0; col < 128; ++col) {
      points.reset({col, row, 2, 2});
      geography.fill(points);
      if (std::count(points.data(), points.data() + 4, zone_of(land)) < 4) continue;
      const int64_t side = int64_t{1} << geography.level();
      return {col * side, row * side, side, side};
    }
  }
  return {};
}

TEST(Realism, LandIsAsBrokenAsTheRealMaps) {
  for (const auto& [preset, real] : {std::pair{"continent", ecuador},
                                     {"typical", ecuador},
                                     {"dense", rhode_island},
                                     {"sparse", sao_tome}}) {
    for (const uint64_t seed : {1, 2}) {
      SCOPED_TRACE(fmt::format("{}, seed {}", preset, seed));
      const auto map = open_map(preset, {4000, 3000}, seed);
      expect_like(measure_land(*map, map->info().rect()), real);
    }
  }
}

TEST(Continent, CitiesHaveFiftyTimesThePatchesOfDeserts) {
  const Shape shape{400'000, 300'000};
  const auto map = open_map("continent", shape, 1);
  const Geography geography(shape, Dice(1)[0]);
  const auto city = measure_land(*map, heart_of(Land::dense, geography));
  const auto desert = measure_land(*map, heart_of(Land::sparse, geography));
  expect_like(city, rhode_island);
  expect_like(desert, sao_tome);
  EXPECT_NEAR(city.patches_per_million / desert.patches_per_million, 50, 10);
}

TEST(Continent, TheOceanIsOnePatchAtEverySize) {
  for (int64_t seed = 1; seed <= 300; ++seed) {
    const Shape shape{1 + seed * 37 % 700, 1 + seed * 101 % 500};
    ASSERT_EQ(patches_of(*open_map("continent", shape, seed), ocean).size(), 1U) << seed;
  }
}

TEST(Continent, TheOceanCoversThirtyPerCentAndRiversAndRoadsCrossTheLand) {
  for (const uint64_t seed : {1, 2, 3}) {
    const auto map = open_map("continent", {4000, 3000}, seed);
    std::map<Code, SurveyedPatch> widest;
    for (const SurveyedPatch& patch : patches_in(*map, map->info().rect())) {
      if (patch.span_cols > widest[patch.code].span_cols) widest[patch.code] = patch;
    }
    EXPECT_NEAR(widest[ocean].area_cells / 12e6, 0.30, 0.02);
    EXPECT_GT(widest[code_of(Cover::water)].span_cols, 3000);
    EXPECT_GT(widest[code_of(Cover::built)].span_cols, 3000);
  }
}

}  // namespace
}  // namespace patchcensus::synth
