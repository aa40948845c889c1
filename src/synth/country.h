// A country in each of many years, in the shape of a national series such as MapBiomas: cells of
// about 30 m in degrees, with no-data beyond the border. The country is the ellipse that spans four
// fifths of each side, with a ragged edge, so it covers half of the map.
//
// Its land is drawn twice. The two drafts share their large shapes, and differ in their smallest
// patches and along edges. Each spot of a few cells turns from one draft to the other at its own
// pace. So few cells change in a year, but they do nearly everywhere, and every year is as broken
// as the first and costs the same to compute (journal/synthetic-series.md).
#pragma once

#include <memory>

#include "grid/map_info.h"
#include "synth/dice.h"
#include "synth/painter.h"

namespace patchcensus::synth {

[[nodiscard]] std::unique_ptr<Painter> make_country(Shape shape, Dice dice, int year);

[[nodiscard]] MapInfo describe_country(Shape shape);

}  // namespace patchcensus::synth
