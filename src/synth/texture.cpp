#include "synth/texture.h"

namespace patchcensus::synth {
namespace {

// In per cent, for each cover of land in order.
using Shares = std::array<uint8_t, 10>;

struct Recipe {
  Shares first_covers;
  Shares new_covers;
  std::array<uint16_t, top_land_level> inner_chance;  // For each level, the finest first.
  std::array<uint16_t, top_land_level> border_chance;
  uint8_t stray_share;  // At the finest level; the others have no strays.
};

// In the order of Terrain. After any change, check the tables of bench/landscape_table.py.
// clang-format off
constexpr std::array<Recipe, terrain_count> recipes{{
    {},  // Nothing starts in the sea.
    //                tree shrub grass crop built bare snow water wet moss
    {.first_covers = { 66,   3,  27,   0,   0,   0,   1,   2,   0,   1},  // Wilds.
     .new_covers   = { 38,  16,  40,   0,   0,   2,   0,   1,   2,   1},
     .inner_chance  = {77, 200, 490, 2100, 3500, 5800, 5800},
     .border_chance = {5600, 1400, 21000, 34000, 46000, 28000, 28000},
     .stray_share = 167},
    {.first_covers = {  5,   0,  60,  35,   0,   0,   0,   0,   0,   0},  // Farmland.
     .new_covers   = { 22,  16,  32,  20,   7,   2,   0,   1,   0,   0},
     .inner_chance  = {1700, 6600, 19000, 29000, 12000, 24000, 24000},
     .border_chance = {16000, 890, 8700, 21000, 25000, 14000, 14000},
     .stray_share = 196},
    {.first_covers = { 25,   0,   0,   0,  70,   0,   0,   5,   0,   0},  // City.
     .new_covers   = { 17,  10,  16,   7,  27,  12,   0,   3,   5,   3},
     .inner_chance  = {160, 260, 600, 2600, 5600, 17000, 17000},
     .border_chance = {18000, 56000, 37000, 44000, 53000, 61000, 61000},
     .stray_share = 219},
    {.first_covers = {  0,   0,   0,   0,   0, 100,   0,   0,   0,   0},  // Desert.
     .new_covers   = {  6,  25,  33,   0,   4,  30,   0,   2,   0,   0},
     .inner_chance  = {11, 75, 870, 1700, 940, 2300, 2300},
     .border_chance = {6900, 2300, 1800, 3200, 8000, 5700, 5700},
     .stray_share = 21},
}};
// clang-format on

// A hundred points, among which each cover has its share.
using Lottery = std::array<Point, 100>;

constexpr std::array<Lottery, terrain_count> lotteries(Shares Recipe::* shares) {
  std::array<Lottery, terrain_count> all{};
  for (int terrain = 0; terrain < terrain_count; ++terrain) {
    size_t next = 0;
    int cover = static_cast<int>(Cover::trees);
    for (const int percent : recipes[terrain].*shares) {
      const Point point = point_of(static_cast<Terrain>(terrain), static_cast<Cover>(cover++));
      for (int i = 0; i < percent; ++i) all[terrain].at(next++) = point;
    }
  }
  return all;
}

constexpr auto first_lotteries = lotteries(&Recipe::first_covers);
constexpr auto new_lotteries = lotteries(&Recipe::new_covers);

}  // namespace

Texture land_texture(int level) {
  Texture texture;
  for (int terrain = 0; terrain < terrain_count; ++terrain) {
    texture.inner_chance[terrain] = recipes[terrain].inner_chance.at(level);
    texture.border_chance[terrain] = recipes[terrain].border_chance.at(level);
    texture.stray_share[terrain] = level == 0 ? recipes[terrain].stray_share : 0;
  }
  return texture;
}

Texture outline_texture(int /*level*/) {
  return {};
}

Point first_point(Terrain terrain, Dice dice) {
  return first_lotteries[static_cast<size_t>(terrain)][dice.below(100)];
}

Point new_patch(Point old, Dice dice) {
  return new_lotteries[terrain_index(old)][dice.below(100)];
}

}  // namespace patchcensus::synth
