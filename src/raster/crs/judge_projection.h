// Decides how a projected map is measured: row by row, or as a plane with a known distortion.
#pragma once

#include "base/bytes.h"
#include "raster/crs/measure_cells.h"

namespace patchcensus {

// Adds a warning unless the map is measured truly, or nearly so.
// Requires: its cells have their size on the map, and its way round the Earth has been set.
void judge_projection(MapInfo& map, const Reference& reference);

// Does that for an imported map whose manifest does not tell: one from 0.3.0 or before, or one with
// spoiled sizes, whose `scales` are not stored. Only those need PROJ. A node asks a sandbox.
[[nodiscard]] Result<> judge_stored_projection(MapInfo& map);

// The sandbox's part. `grid` is what judge_stored_projection has sent beside the CRS.
[[nodiscard]] Result<std::string> answer_about_projection(const std::string& crs_wkt,
                                                          std::string_view grid);

// Towards the Earth's edge a scale may grow or shrink without bound, which the map's `scales`
// cannot show. So this asks PROJ about the outermost moving windows. Requires: the map has scales.
[[nodiscard]] Result<Distortion> judge_outermost_windows(const MapInfo& map, const Rect& middles,
                                                         int64_t reach);

// The sandbox's part of that.
[[nodiscard]] Result<std::string> answer_about_windows(const std::string& crs_wkt,
                                                       std::string_view windows);

}  // namespace patchcensus
