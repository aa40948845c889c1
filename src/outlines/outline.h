// A patch as a multipolygon that is valid by the OGC's rules.
//
//     F F F .      Each 4-way piece of the patch is one polygon. Rings may touch each other at a
//     F . F .      corner, but no ring touches itself. This patch has two polygons. The first has a
//     F F . F      hole, which touches its shell.
//
// A patch has only one such form, so neither the tiling nor the method can show.
#pragma once

#include <string>
#include <vector>

#include "grid/geotransform.h"
#include "grid/patch.h"

namespace patchcensus {

// Its corners, each named by the cell to the south-east of it. It starts at the least, which is not
// repeated at the end. With the first row at the top, the patch lies to its left.
using CornerRing = std::vector<Place>;

// For each polygon, its shell and then its holes. Polygons and holes are in ascending order.
using Outline = std::vector<std::vector<CornerRing>>;

// As well-known binary, in the map's coordinates. Shells run counterclockwise there.
[[nodiscard]] std::string wkb_of(const Outline& outline, const Geotransform& transform);

}  // namespace patchcensus
