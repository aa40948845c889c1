// Joins the pieces of neighbouring chips, and counts the faces between those that stay apart.
#pragma once

#include "index/chips/pieces.h"

namespace patchcensus {

// The pieces that face each other at the end of a seam.
struct SeamEnd {
  uint32_t a = 0;
  uint32_t b = 0;
};

void sew_upright_seam(const ChipRim& western, const ChipRim& eastern, const StripGround* ground,
                      Connectivity rule, Pieces& pieces);

// `before` is where the seam to its west ended. That takes care of the corners where four chips
// meet.
SeamEnd sew_level_seam(const ChipRim& northern, const ChipRim& southern, SeamEnd before,
                       uint64_t face_length, Connectivity rule, Pieces& pieces);

}  // namespace patchcensus
