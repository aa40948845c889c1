// Turns what a job says in coordinates and in metres into cells of its map.
#pragma once

#include "census/job.h"

namespace patchcensus {

// Sets the window from a bbox, and the edge depth and the grid from lengths. `map` becomes what the
// job measures (census/measured_map.h). Every node gets the same answer.
[[nodiscard]] Result<> fit_to_map(Job& job, MapInfo& map);

// How far x runs in one turn round the Earth. Zero if the map has no way round.
[[nodiscard]] double turn_along_x(const MapInfo& map);

// Whether all its cells are the same square, as nearly as cells_along cares.
[[nodiscard]] bool has_square_cells(const MapInfo& map);

// The nearest whole number of cells, at least 1, in the middle of the job's window. Where cells are
// not square, it counts squares of the same area. `what` names the length in a warning or an error.
[[nodiscard]] Result<int64_t> cells_along(const Distance& length, std::string_view what, Job& job,
                                          const MapInfo& map);

// The same, for a length that must hold in every direction and in every row. It is refused if the
// cells of the landscape are over a tenth off that square.
[[nodiscard]] Result<int64_t> cells_all_round(const Distance& length, std::string_view what,
                                              Job& job, const MapInfo& map);

// The most columns or rows that a circle of this radius reaches from a cell of the landscape, or
// some number over `limit`. The job is warned if the radius is less than a cell.
[[nodiscard]] Result<int64_t> reach_of_circle(double radius_m, int64_t limit, std::string_view what,
                                              Job& job, const MapInfo& map);

}  // namespace patchcensus
