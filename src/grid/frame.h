#pragma once

#include "grid/ground_circle.h"
#include "grid/patch.h"

namespace patchcensus {

// What a rectangle's summary depends on, besides its cells.
struct Frame {
  Rect bounds;  // The landscape: the window, or else the whole map.
  Connectivity rule = Connectivity::eight;
  const Ground* ground = nullptr;  // Of a longitude/latitude or cylindrical map.
  int64_t edge_depth = 0;          // In cells. Zero if core areas are not wanted.
  // Whether the landscape goes all the way round the Earth. Its western and eastern edges are then
  // the two sides of one seam, the antimeridian.
  bool wraps = false;
  int64_t measured_margin = 0;  // How far beyond a patch its measures look, in cells.
  // If it has a radius, that is the edge depth, and `edge_depth` is the most cells that it spans.
  GroundCircle edge_circle;

  // The width of the cells round a rectangle on which its summary depends.
  [[nodiscard]] int64_t margin() const { return std::max(edge_depth, measured_margin); }

  // A rectangle of the landscape that holds `rect` and its margin.
  [[nodiscard]] Rect neighbourhood_of(const Rect& rect) const {
    const Rect near = grown(rect, margin());
    const bool goes_round = wraps && (near.col < bounds.col || near.end_col() > bounds.end_col());
    return intersect(goes_round ? Rect{bounds.col, near.row, bounds.cols, near.rows} : near,
                     bounds);
  }

  // As Ground::length, or zero without a ground.
  [[nodiscard]] Uint128 length(int64_t row, uint64_t faces, bool upright) const {
    return ground != nullptr ? ground->length(row, faces, upright) : 0;
  }
};

}  // namespace patchcensus
