// Turns what a job says in coordinates and in metres into cells of its map.
#pragma once

#include "census/job.h"

namespace patchcensus {

// Sets the window from a bbox, and the edge depth and the grid from lengths. A length is rounded to
// whole cells, with a warning if that changes it. Every node gets the same answer.
[[nodiscard]] Result<> fit_to_map(Job& job, const MapInfo& map);

// How far x runs in one turn round the Earth. Zero if the map has no way round.
[[nodiscard]] double turn_along_x(const MapInfo& map);

// The nearest whole number of cells, at least 1, in the middle of the job's window. Where cells are
// not square, it counts squares of the same area. `what` names the length in a warning or an error.
[[nodiscard]] Result<int64_t> cells_along(const Distance& length, std::string_view what, Job& job,
                                          const MapInfo& map);

}  // namespace patchcensus
