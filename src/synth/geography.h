// Where a continent has its sea, cities and deserts: a chart of a few thousand points, scaled to
// the map. It is small enough to be drawn whole, so the shares are exact for every seed.
#pragma once

#include <functional>
#include <vector>

#include "synth/dice.h"
#include "synth/land.h"
#include "synth/plane.h"

namespace patchcensus::synth {

// A kind of land, or the sea.
using Zone = uint8_t;
inline constexpr Zone sea_zone = land_count;

[[nodiscard]] constexpr Zone zone_of(Land land) {
  return static_cast<Zone>(land);
}

class Geography {
 public:
  // One continent. The sea is one 4-way patch, which includes the chart's outermost points.
  Geography(Shape map, Dice dice);

  // With the given coasts. `is_land` is also asked about cells just east and south of the map.
  Geography(Shape map, const std::function<bool(int64_t col, int64_t row)>& is_land, Dice dice);

  [[nodiscard]] int level() const { return level_; }

  // Writes a Zone into each byte. All that lies beyond the chart is sea.
  void fill(Plane& plane) const;

 private:
  void flood_sea(Dice dice);
  void divide_land(Dice dice);
  void settle(Land land, int64_t count, const std::vector<int64_t>& appeal);
  [[nodiscard]] std::vector<int64_t> field(Dice dice, int64_t hills_across) const;

  int level_;
  Shape shape_;
  std::vector<Zone> zones_;
};

}  // namespace patchcensus::synth
