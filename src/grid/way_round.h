// Whether a map goes round the Earth. In a cylindrical projection x repeats, as longitude does, and
// the same rules hold as in degrees.
#pragma once

#include "grid/map_info.h"

namespace patchcensus {

// A global grid whose cells are centred on both -180 and 180 holds that meridian twice.
void warn_of_repeated_columns(MapInfo& map, double turn_cols);

// Sets `wraps` and `turn_cols` of a projected map whose x repeats after `period`. Does nothing and
// returns false if that is zero, or if the rows do not run along x.
bool set_way_round(MapInfo& map, double period);

// Version 0.2.0 stored no `turn_cols`, and `wraps` by another rule. This works both out from the
// CRS and the grid. A map of a later version stays as it is.
void update_way_round(MapInfo& map);

// Whether x runs down the columns, and y along the rows.
[[nodiscard]] bool has_swapped_axes(const MapInfo& map);

// The rows of one turn, on a map whose columns go over half way round the Earth. Zero on any other.
// Only an import by 0.2.0 is such a map, since later versions read its file transposed.
[[nodiscard]] double turn_rows_of(const MapInfo& map);

}  // namespace patchcensus
