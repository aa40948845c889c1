#include "raster/tiff_blocks.h"

#include <algorithm>

#include "raster/blocks.h"

namespace patchcensus {

TIFF* tiff_of(GDALRasterBandH band) {
  GDALDatasetH dataset = GDAL(GDALGetBandDataset)(band);
  return static_cast<TIFF*>(GDAL(GDALGetInternalHandle)(dataset, "TIFF_HANDLE"));
}

uint32_t block_index(GDALRasterBandH band, int64_t across, int64_t down) {
  TIFF* tiff = tiff_of(band);
  const auto [cols, rows] = block_of(band);
  const int sample = GDAL(GDALGetBandNumber)(band) - 1;
  return GDAL(TIFFIsTiled)(tiff) != 0
             ? GDAL(TIFFComputeTile)(tiff, across * cols, down * rows, 0, sample)
             : GDAL(TIFFComputeStrip)(tiff, down * rows, sample);
}

std::vector<StoredBlock> blocks_in_file_order(GDALRasterBandH band, const Rect& rect) {
  TIFF* tiff = tiff_of(band);
  const auto [cols, rows] = block_of(band);
  std::vector<StoredBlock> blocks;
  for (int64_t down = rect.row / rows; down * rows < rect.end_row(); ++down) {
    for (int64_t across = rect.col / cols; across * cols < rect.end_col(); ++across) {
      blocks.push_back({across, down});
      if (tiff == nullptr) continue;
      const uint32_t index = block_index(band, across, down);
      blocks.back().bytes = {GDAL(TIFFGetStrileOffset)(tiff, index),
                             GDAL(TIFFGetStrileByteCount)(tiff, index)};
    }
  }
  std::ranges::stable_sort(blocks, {}, [](const StoredBlock& block) { return block.bytes.offset; });
  return blocks;
}

}  // namespace patchcensus
