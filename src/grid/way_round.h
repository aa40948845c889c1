// Whether a map goes round the Earth. In a cylindrical projection x repeats, as longitude does, and
// the same rules hold as in degrees.
#pragma once

#include <functional>

#include "grid/map_info.h"

namespace patchcensus {

// A global grid whose cells are centred on both -180 and 180 holds that meridian twice.
void warn_of_repeated_columns(MapInfo& map, double turn_cols);

// Sets `wraps` and `turn_cols` of a projected map whose x repeats after `period`. Does nothing and
// returns false if that is zero, or if the rows do not run along x.
bool set_way_round(MapInfo& map, double period);

// Has a projected map measured row by row, if its CRS is one of the usual cylindrical projections
// and its rows lie along parallels. Requires: its way round has been set.
bool measure_on_cylinder(MapInfo& map);

// Whether x runs down the columns, and y along the rows.
[[nodiscard]] bool has_swapped_axes(const MapInfo& map);

// Only rows can go round the Earth. So if the columns go over half way, this exchanges the two in
// the shape and the geotransform, adds a warning, and returns true.
bool transpose_if_columns_go_round(MapInfo& map, double period);

// Gives PROJ's answer for the period of a projection. It blocks.
using AskForPeriod = std::function<Result<double>(const std::string& crs_wkt)>;

// Makes a map that version 0.2.0 imported what its file is today. That version stored no
// `turn_cols`, set `wraps` by another rule, and transposed no map. A later import stays as it is.
// Returns whether the stored cells must be read transposed. Without `ask`, only the usual
// projections are known.
[[nodiscard]] Result<bool> update_way_round(MapInfo& map, const AskForPeriod& ask);

}  // namespace patchcensus
