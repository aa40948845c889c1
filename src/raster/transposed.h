// Turns a raster that is stored as (x, y) into the map that it means, whose rows run along x.
#pragma once

#include <memory>

#include "grid/source.h"

namespace patchcensus {

// The info of `stored` describes that map already, except that its shape is as stored.
[[nodiscard]] std::unique_ptr<CellSource> transposed(std::unique_ptr<CellSource> stored);

}  // namespace patchcensus
