#pragma once

#include "grid/ground.h"
#include "grid/patch.h"

namespace patchcensus {

// What a region's summary depends on, besides its cells.
struct Frame {
  Rect bounds;  // The landscape: the window, or else the whole map.
  Connectivity rule = Connectivity::eight;
  const Ground* ground = nullptr;  // Of a longitude/latitude map.
  int64_t edge_depth = 0;          // In cells. Zero if core areas are not wanted.

  // As Ground::length, or zero on a projected map.
  [[nodiscard]] Uint128 length(int64_t row, uint64_t faces, bool upright) const {
    return ground != nullptr ? ground->length(row, faces, upright) : 0;
  }
};

}  // namespace patchcensus
