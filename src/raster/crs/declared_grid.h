// What the user says about a file's grid with --crs and --cell-size.
//
// Both supply what the file leaves out. They change no cell and no coordinate, and are refused
// where the file says otherwise (georeference.h).
#pragma once

#include <optional>
#include <string>

#include "base/result.h"

namespace patchcensus {

struct DeclaredGrid {
  std::string crs;                    // A code such as "EPSG:5070", a PROJ string or WKT.
  std::optional<double> cell_size_m;  // The width of a cell.
};

// `crs` may also be the bare number of an EPSG code. `cell_size` is such as "30", "30m" or "1km".
[[nodiscard]] Result<DeclaredGrid> parse_declared_grid(const std::optional<std::string>& crs,
                                                       const std::optional<std::string>& cell_size);

}  // namespace patchcensus
