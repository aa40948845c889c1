// A whole planet in the shape of ESA WorldCover: longitudes and latitudes from 84 N to 60 S, cut
// into 120 x 48 tiles of 3 degrees. Only the 2,651 tiles on or near land exist, and the open ocean
// is no-data. Land covers about 55% of those tiles, and one continent lies across the antimeridian.
//
// At 4,320,000 x 1,728,000 the cells are WorldCover's own. At any other size the same tiles exist
// and the continents lie in the same places.
#pragma once

#include <memory>
#include <vector>

#include "grid/map_info.h"
#include "synth/dice.h"
#include "synth/painter.h"

namespace patchcensus::synth {

[[nodiscard]] std::unique_ptr<Painter> make_planet(Shape shape, Dice dice);

[[nodiscard]] MapInfo describe_planet(Shape shape);

// Those of the open ocean too.
[[nodiscard]] std::vector<Rect> planet_tiles(Shape shape);

}  // namespace patchcensus::synth
