// Puts the fragments of a raster together as one BigTIFF, without decompressing any.
//
//     opening | the data of each fragment, in any order | closing
//
// The closing holds the directories, which say where each tile lies. So all that is remembered
// meanwhile is 12 bytes for each tile.
#pragma once

#include "outputs/fragment.h"
#include "raster/crs/geo_tags.h"

namespace patchcensus {

class TiffAssembly {
 public:
  static constexpr uint64_t opening_bytes = 16;

  TiffAssembly(const RasterLayout& layout, std::vector<TiffField> geo_tags);

  // For a file whose fragments hold this much data in all.
  [[nodiscard]] static std::string opening(uint64_t data_bytes);

  // Notes that the data of a fragment comes next. It returns false if a tile has come before.
  // Requires: the tiles belong to the layout.
  [[nodiscard]] bool add(const std::vector<RasterFragment::Tile>& tiles, uint64_t size_bytes);

  [[nodiscard]] std::string closing() const;

 private:
  [[nodiscard]] std::vector<TiffField> fields_of(size_t level) const;

  RasterLayout layout_;
  std::vector<TiffField> geo_tags_;
  std::vector<uint64_t> offsets_;  // Zero for a tile of no-data, which is left out.
  std::vector<uint32_t> sizes_;
  uint64_t data_bytes_ = 0;
};

}  // namespace patchcensus
