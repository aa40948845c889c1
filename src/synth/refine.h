// Doubles a plane's resolution. Repeated, this turns a few points into a fractal land cover.
//
//     A   B        A n B     Old points stay. Each of `n`, `s`, `w` and `e` copies one of the two
//             ->   w m e     old points beside it, by the toss of a coin, and `m` copies one of
//     C   D        C s D     those four, by preference the commonest.
//
// A new point always touches the point that it copies, and old neighbours of one class stay
// joined. So copying never splits a 4-way patch or starts one, which keeps the ocean whole.
//
// Patches start when a few points of land are then given another cover. One that starts at level
// n grows to about 4^n cells, and level n has 4^-n as many points as the map. Similar chances at
// every level thus give the power law of real patch sizes, with its exponent near 2.
#pragma once

#include <functional>

#include "synth/dice.h"
#include "synth/plane.h"
#include "synth/texture.h"

namespace patchcensus::synth {

// The points, one level up, on which those of `rect` depend.
[[nodiscard]] inline Rect parents_of(const Rect& rect) {
  const int64_t col = rect.col / 2;
  const int64_t row = rect.row / 2;
  return {col, row, (rect.end_col() - 1) / 2 + 2 - col, (rect.end_row() - 1) / 2 + 2 - row};
}

// Fills `fine`. Requires: `coarse` covers exactly parents_of(fine.rect()).
void refine(const Plane& coarse, const Texture& texture, Dice dice, Plane& fine);

// The levels from some top one down to the map, of which any rectangle can be computed alone.
struct Pyramid {
  int top_level = 0;
  std::function<void(Plane&)> fill_top;
  Texture (*texture_of)(int level) = nullptr;
  Dice dice;
  int draft = 0;  // Drafts differ only in the last refinement.

  // Fills `plane` with the points of `level`, which is not above the top.
  void fill(int level, Plane& plane) const {
    if (level == top_level) return fill_top(plane);
    Plane coarse;
    coarse.reset(parents_of(plane.rect()));
    fill(level + 1, coarse);
    refine(coarse, texture_of(level), dice[level == 0 ? -draft : level], plane);
  }
};

// Replaces each point by its class's code.
void points_to_codes(Plane& plane);

}  // namespace patchcensus::synth
