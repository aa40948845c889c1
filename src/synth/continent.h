// A continent in one ocean, with countryside, cities, deserts, rivers and roads.
//
// Geography's chart is refined into ragged outlines. Near the map's own level, each zone is
// filled with its kind of land, and the whole is refined together from there.
#pragma once

#include <memory>

#include "synth/dice.h"
#include "synth/geography.h"
#include "synth/painter.h"

namespace patchcensus::synth {

[[nodiscard]] std::unique_ptr<Painter> make_continent(Shape shape, Dice dice);

// The same kinds of land within any coasts. Drafts differ only in their finest detail.
[[nodiscard]] std::unique_ptr<Painter> make_continents(Geography geography, Shape shape, Dice dice,
                                                       int draft = 0);

}  // namespace patchcensus::synth
