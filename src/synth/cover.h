// The classes of a synthetic map. Those on land follow ESA WorldCover's codes and colours.
#pragma once

#include <cstdint>

#include "grid/map_info.h"

namespace patchcensus::synth {

enum class Cover : uint8_t {
  trees = 1,
  shrubs,
  grass,
  crops,
  built,
  bare,
  snow,
  water,
  wetland,
  moss,
  ocean,
};

[[nodiscard]] constexpr uint8_t code_of(Cover cover) {
  return 10 * static_cast<uint8_t>(cover);
}

// The legend, and 10 m cells in an equal-area projection with the map's centre at its origin.
[[nodiscard]] MapInfo describe_map(Shape shape);

// The same legend, in WGS 84.
[[nodiscard]] MapInfo describe_map_in_degrees(Shape shape, const std::array<double, 6>& transform);

}  // namespace patchcensus::synth
