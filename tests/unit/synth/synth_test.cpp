#include <gmock/gmock.h>
#include <hwy/targets.h>
#include <map>
#include <random>
#include <set>

#include "unit/synth/survey.h"

namespace patchcensus {
namespace {

using testing::HasSubstr;

constexpr Shape full_size{400'000, 300'000};

Rect random_part(const Rect& whole, int64_t max_side, std::mt19937_64& random) {
  const auto below = [&](int64_t count) { return static_cast<int64_t>(random() % count); };
  return intersect(whole, {whole.col + below(whole.cols), whole.row + below(whole.rows),
                           1 + below(max_side), 1 + below(max_side)});
}

void expect_parts_to_match_whole(const CellSource& map, const Rect& whole) {
  std::mt19937_64 random(1);
  const std::string bytes = read_bytes(map, whole);
  for (int i = 0; i < 300; ++i) {
    const Rect part = random_part(whole, i % 2 == 0 ? 4 : 300, random);
    std::string expected;
    for (int64_t row = part.row; row < part.end_row(); ++row) {
      expected.append(bytes, (row - whole.row) * whole.cols + part.col - whole.col, part.cols);
    }
    ASSERT_TRUE(read_bytes(map, part) == expected) << to_string(part);
  }
  for (const char code : std::set(bytes.begin(), bytes.end())) {
    EXPECT_TRUE(code == '\xff' || map.info().legend.contains(code)) << int{code};
  }
}

uint64_t fnv_hash(const std::string& bytes) {
  uint64_t hash = 0xcbf29ce484222325;
  for (const char byte : bytes) hash = (hash ^ byte) * 0x100000001b3;
  return hash;
}

TEST(Synth, AnyRectangleMatchesTheWholeAtAnySize) {
  constexpr int64_t most = max_side_cells;
  for (const SynthPreset& preset : synth_presets()) {
    for (const Shape shape : {Shape{1, 1},
                              {1, 700},
                              {700, 1},
                              {37, 23},
                              {901, 703},
                              full_size,
                              {most, 3},
                              {most, most}}) {
      SCOPED_TRACE(fmt::format("{} {}x{}", preset.name, shape.cols, shape.rows));
      const auto map = open_map(preset.name, shape);
      const Rect centre{shape.cols / 2 - 451, shape.rows / 2 - 352, 902, 704};
      const Rect corner{shape.cols - 200, shape.rows - 200, 200, 200};
      expect_parts_to_match_whole(*map, intersect(centre, map->info().rect()));
      expect_parts_to_match_whole(*map, intersect(corner, map->info().rect()));
    }
  }
}

// Benchmarks name their maps by preset, size and seed. Changing these hashes changes those maps.
TEST(Synth, EveryProcessorGivesTheSameCells) {
  const std::map<std::string_view, uint64_t> hashes{
      {"continent", 0xa2fc190f411fc0ab}, {"typical", 0x99e838148ec95fcb},
      {"dense", 0xa507bf979d9a6559},     {"sparse", 0x891d10e337675a4f},
      {"ocean", 0x86b815ff7cd0055},      {"checkerboard", 0xba4040bebda4d0b9},
      {"spiral", 0xf342ae6f7dbe0f3d},    {"percolation", 0x8bcdea9887ed1899},
      {"planet", 0x1a01b91dfb2c2177},    {"country", 0xedc735a4d005735c}};
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (const SynthPreset& preset : synth_presets()) {
      const auto map = open_map(preset.name, {1201, 903});
      const uint64_t hash = fnv_hash(read_bytes(*map, map->info().rect()));
      EXPECT_EQ(hash, hashes.at(preset.name))
          << fmt::format("{} on {} gives {:#x}", preset.name, hwy::TargetName(target), hash);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Synth, NoTileRepeatsAtAnyPowerOfTwoOrUnderAnotherSeed) {
  for (const char* preset : {"typical", "dense", "percolation"}) {
    std::set<std::string> seen;
    for (const uint64_t seed : {0, 1, 2}) {
      const auto map = open_map(preset, {max_side_cells, max_side_cells}, seed);
      for (int64_t row = 128; row < max_side_cells; row *= 2) {
        for (int64_t col = 128; col < max_side_cells; col *= 2) {
          ASSERT_TRUE(seen.insert(read_bytes(*map, {col, row, 128, 128})).second) << preset;
        }
      }
    }
  }
}

TEST(Synth, ThePlanetHasWorldCoversShapeAndLandAcrossTheAntimeridian) {
  for (const uint64_t seed : {1, 2, 3}) {
    const SynthSpec spec{"planet", {4'320'000, 1'728'000}, seed};
    const auto map = open_map(spec.preset, spec.shape, seed);
    EXPECT_TRUE(map->info().wraps);
    auto tiles = synthetic_tiles(spec);
    std::erase_if(tiles, [&](const Rect& tile) { return map->is_gap(tile); });
    ASSERT_EQ(tiles.size(), 2651);
    const auto is_land = [&](int64_t col, int64_t row) {
      return static_cast<uint8_t>(read_bytes(*map, {col, row, 1, 1})[0]) <= 100;
    };
    const auto on_land = std::ranges::count_if(tiles, [&](const Rect& tile) {
      EXPECT_EQ(tile.cell_count(), 36'000 * 36'000);
      return is_land(tile.col + 18'000, tile.row + 18'000);
    });
    EXPECT_NEAR(on_land, 2651 * 0.55, 80);
    constexpr int64_t row_of_60_north = 24 * 12'000;
    EXPECT_TRUE(is_land(0, row_of_60_north) && is_land(spec.shape.cols - 1, row_of_60_north));
  }
}

TEST(Synth, ARectangleSaidToBeUniformIs) {
  std::mt19937_64 random(1);
  for (const char* preset : {"continent", "ocean"}) {
    const auto map = open_map(preset, {6000, 4500});
    const std::string whole = read_bytes(*map, map->info().rect());
    int claims = 0;
    for (int i = 0; i < 5000; ++i) {
      const Rect rect = random_part(map->info().rect(), i % 2 == 0 ? 40 : 1200, random);
      const auto code = map->uniform_code(rect);
      if (!code) continue;
      ++claims;
      for (int64_t row = rect.row; row < rect.end_row(); ++row) {
        ASSERT_EQ(whole.substr(row * 6000 + rect.col, rect.cols), std::string(rect.cols, *code));
      }
    }
    EXPECT_GT(claims, 500) << preset;
  }
}

TEST(Synth, TheMapHasTenMetreCellsAroundTheProjectionsCentre) {
  const MapInfo info = open_map("continent", full_size)->info();
  EXPECT_EQ(area_ha(info.cell, 1), 0.01);
  EXPECT_EQ(info.centre_of(200'000, 150'000), (std::array<double, 2>{5, -5}));
  EXPECT_THAT(info.crs_wkt, HasSubstr("Equal_Area"));
}

TEST(Synth, ABadSpecIsRefusedWithAdvice) {
  EXPECT_THAT(open_synthetic({"moon", {9, 9}}).error().message, HasSubstr("continent, typical"));
  EXPECT_EQ(open_synthetic({"ocean", {0, 9}}).error().problem, Problem::bad_input);
  EXPECT_EQ(open_synthetic({"ocean", {9, max_side_cells + 1}}).error().problem, Problem::bad_input);
}

}  // namespace
}  // namespace patchcensus
