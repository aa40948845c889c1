// Finds each patch's nearest neighbour within one tile, on the plane of bits of its class.
//
// The patch is first erased from the plane, so any bit that is left belongs to a neighbour. Most
// patches have one within seven cells. For those, a vector with a lane for each row gives the
// columns from a run to the nearest bit in fifteen rows at once, with no branch. Any other patch
// looks through ever larger windows, which are nearly blank.
#pragma once

#include "measuring/class_plane.h"
#include "measuring/tile_pieces.h"

namespace patchcensus {

// Lower bounds of the distances between a tile's cells that are close together. They only choose
// the pairs to measure: every result comes from the ruler.
struct CloseDistances {
  static constexpr int reach = 8;           // Cells are close if fewer rows and columns part them.
  static constexpr double rounding = 1e-5;  // More than the share that floats add or lose.

  CloseDistances(const Rect& tile, const Ruler& ruler);

  // Cells that are `rows` and `cols` apart are at least unit * (across[reach + rows] + cols²)
  // apart.
  double unit = 0;
  std::array<float, size_t{2} * reach> across{};
  float beyond = 0;  // In units, less than that sum for any cells that are not close.
  float spread = 1;  // About how many times its bound a distance can be.
};

// Sets `nearest` for the last piece of each patch of the class that has a neighbour. Without
// `names_them` it finds only the distances.
// Requires: `plane` holds the class.
void find_nearest_in_tile(const TilePieces& pieces, const TilePieces::Class& all, ClassPlane& plane,
                          const CloseDistances& close, const MeasureContext& job, bool names_them,
                          std::span<Nearest> nearest);

}  // namespace patchcensus
