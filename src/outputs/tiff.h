// Puts the fragments of a raster together as a cloud-optimised GeoTIFF, without decompressing any.
//
//     header and directories | tiles of the smallest overview | ... | tiles at full size
//
// The directories say where each tile lies, so they are made last, though they come first. All that
// is remembered meanwhile is 12 bytes for each tile. Within a level, tiles may lie in any order.
#pragma once

#include "outputs/fragment.h"
#include "raster/crs/geo_tags.h"

namespace patchcensus {

class TiffAssembly {
 public:
  TiffAssembly(const RasterLayout& layout, std::vector<TiffField> geo_tags);

  // Notes that the data of a fragment comes next. It returns false if a tile has come before.
  // Requires: the tiles belong to the layout.
  [[nodiscard]] bool add(const std::vector<RasterFragment::Tile>& tiles, uint64_t size_bytes);

  // All that comes before the first fragment's data.
  [[nodiscard]] std::string opening() const;

 private:
  [[nodiscard]] std::string opening_for_data_at(uint64_t start) const;
  [[nodiscard]] std::vector<TiffField> fields_of(size_t level, uint64_t start) const;

  RasterLayout layout_;
  std::vector<TiffField> geo_tags_;
  std::vector<uint64_t> offsets_;  // From the start of the data.
  std::vector<uint32_t> sizes_;    // Zero for a tile of no-data, which is left out.
  uint64_t data_bytes_ = 0;
};

}  // namespace patchcensus
