// Where the lines of a job's grid fall among the map's cells.
#pragma once

#include "census/job.h"

namespace patchcensus {

struct SquareGrid {
  // Where each column and each row of squares begins, and then where the window ends.
  std::vector<int64_t> cols;
  std::vector<int64_t> rows;
  Geotransform transform{};  // Of a raster that has a cell for each square.

  [[nodiscard]] size_t squares() const { return (cols.size() - 1) * (rows.size() - 1); }
};

// Whether the squares have exactly the side in metres that was asked for, and so may differ by a
// column or a row. That takes an origin and a projected map.
[[nodiscard]] bool has_exact_side(const Job& job, const MapInfo& map);

// A square has the cells whose centres lie in it. Requires: the job has a grid, and was fitted.
[[nodiscard]] Result<SquareGrid> square_grid(const Job& job, const MapInfo& map);

// From the `run` of such a job's result.
[[nodiscard]] SquareGrid square_grid_in(const Json& run);

}  // namespace patchcensus
