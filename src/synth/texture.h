// The numbers that make each terrain look as it does, fitted to real maps (docs/guide/synth.md).
#pragma once

#include <array>
#include <cstdint>

#include "synth/dice.h"
#include "synth/plane.h"

namespace patchcensus::synth {

// Land begins at this level as independent points, and new patches arise at every level below.
inline constexpr int top_land_level = 7;

// How a square of four points is treated on the way down to one level. Chances are in 65,536ths.
struct Texture {
  std::array<uint16_t, terrain_count> inner_chance{};   // Of a new patch, inside an old one.
  std::array<uint16_t, terrain_count> border_chance{};  // Of a new patch, where old ones meet.

  // In 256ths, the new patches that copy a corner of their square instead. These strays fray a
  // border, and many touch their parent only diagonally, as in real maps.
  std::array<uint8_t, terrain_count> stray_share{};
};

[[nodiscard]] Texture land_texture(int level);

// For the outlines of the sea, cities and deserts: no new patches.
[[nodiscard]] Texture outline_texture(int level);

// The cover of a point of the top level.
[[nodiscard]] Point first_point(Terrain terrain, Dice dice);

// What a new patch holds, if it arises on `old`. Requires: that is land.
[[nodiscard]] Point new_patch(Point old, Dice dice);

}  // namespace patchcensus::synth
