// GDAL's tile index (GTI) is a layer with a row for each tile, or an XML file that names one.
#pragma once

#include <string>
#include <vector>

namespace patchcensus {

struct IndexedTiles {
  std::vector<std::string> tiles;
  std::string resampling;  // Empty unless it names a method.
  bool states_cell_size = false;
};

// Paths for GDAL, from the lowest tile to the uppermost. Empty if the index cannot be read.
[[nodiscard]] IndexedTiles tiles_of_index(const std::string& path);

}  // namespace patchcensus
