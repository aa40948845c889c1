// Moves lines into a map's cell coordinates, so that they run over the same ground.
//
// A segment is straight in the CRS in which it was drawn, as a polygon's edge is. It is halved
// until its parts are straight on the map too, to a thousandth of a cell. Where a projection tears
// or ends, halving never gets there, and the line is cut.
#pragma once

#include "base/reserve.h"
#include "edits/shapes.h"
#include "grid/map_info.h"
#include "regions/plane.h"

namespace patchcensus {

// `to_map` is null for lines in the map's own CRS, whose plane is `plane`. Where x repeats, a line
// is put at every turn at which it meets the map. Lines far from the map are dropped.
// `reserve_extra` is asked for the memory of the vertices that are added.
[[nodiscard]] Result<> move_lines(Shapes& shapes, const Transform& to_map, const Plane& plane,
                                  const MapInfo& map, const Reserve& reserve_extra);

// The most columns and rows that a line of this width reaches beyond its middle, if that lies
// between these two values of y.
[[nodiscard]] Vertex reach_in_cells(double width_m, const MapInfo& map, double top, double bottom);

[[nodiscard]] inline Box grown(const Box& box, Vertex by) {
  return {{box.min.x - by.x, box.min.y - by.y}, {box.max.x + by.x, box.max.y + by.y}};
}

}  // namespace patchcensus
