// Finds the tiles of a raster output by its first directory, as any reader of TIFF would.
#pragma once

#include <tiff.h>
#include <map>

#include "base/bytes.h"
#include "outputs/fragment.h"

namespace patchcensus {

struct TiffTiles {
  int64_t block_side = 0;
  RasterFragment fragment;  // Its data is the whole file.
};

inline Result<TiffTiles> tiles_of_tiff(const std::string& file) {
  const auto from = [&](uint64_t offset) {
    return Reader(std::string_view(file).substr(std::min<uint64_t>(offset, file.size())));
  };
  Reader directory = from(from(8).fixed<uint64_t>());
  std::map<uint16_t, std::pair<uint64_t, uint64_t>> fields;  // The count, and where the values lie.
  for (auto left = directory.fixed<uint64_t>(); left > 0 && directory.ok(); --left) {
    const auto tag = directory.fixed<uint16_t>();
    const uint64_t value_bytes = directory.fixed<uint16_t>() == TIFF_LONG8 ? 8 : 4;
    const auto count = directory.fixed<uint64_t>();
    const uint64_t here = file.size() - directory.rest().size();
    const auto elsewhere = directory.fixed<uint64_t>();
    fields[tag] = {count, count * value_bytes <= 8 ? here : elsewhere};
  }
  TiffTiles tiff{from(fields[TIFFTAG_TILEWIDTH].second).fixed<uint32_t>(),
                 {.blocks = fields[TIFFTAG_TILEOFFSETS].first, .data = file}};
  Reader offsets = from(fields[TIFFTAG_TILEOFFSETS].second);
  Reader sizes = from(fields[TIFFTAG_TILEBYTECOUNTS].second);
  for (uint32_t number = 0; number < tiff.fragment.blocks && sizes.ok(); ++number) {
    const auto offset = static_cast<uint32_t>(offsets.fixed<uint64_t>());
    const auto size = sizes.fixed<uint32_t>();
    if (size > 0) tiff.fragment.tiles.push_back({number, offset, size});
  }
  if (directory.ok() && offsets.ok() && sizes.ok() && tiff.block_side > 0) return tiff;
  return fail(Problem::failed, "the raster is no TIFF file");
}

}  // namespace patchcensus
