#include "raster/blocks.h"

#include <algorithm>
#include <cstring>
#include <vector>

#include "raster/deflate.h"
#include "raster/tiff_blocks.h"

namespace patchcensus {
namespace {

bool read_block(GDALRasterBandH band, int64_t across, int64_t down, std::vector<uint8_t>& bytes) {
  const Inflated outcome = inflate_block(band, across, down, bytes);
  if (outcome != Inflated::ask_gdal) return outcome == Inflated::values;
  return GDAL(GDALReadBlock)(band, across, down, bytes.data()) == CE_None;
}

bool read_blocks(GDALRasterBandH band, const Rect& rect, uint8_t* values, int64_t row_step) {
  const auto [cols, rows] = block_of(band);
  const int64_t size = value_bytes_of(band);
  const std::vector<StoredBlock> blocks = blocks_in_file_order(band, rect);
  std::vector<PlannedReads::Read> reads;
  // A read within one row of blocks is usually followed by its neighbour, so it may read ahead.
  if (rect.row % rows + rect.rows > rows) {
    std::ranges::transform(blocks, std::back_inserter(reads), &StoredBlock::bytes);
  }
  const PlannedReads plan(std::move(reads));
  thread_local std::vector<uint8_t> decoded;
  decoded.resize(std::max<size_t>(decoded.size(), cols * rows * size));
  for (const StoredBlock& block : blocks) {
    if (!read_block(band, block.across, block.down, decoded)) return false;
    const Rect part = intersect(rect, {block.across * cols, block.down * rows, cols, rows});
    for (int64_t row = part.row; row < part.end_row(); ++row) {
      std::memcpy(values + ((row - rect.row) * row_step + (part.col - rect.col)) * size,
                  &decoded[(row % rows * cols + part.col % cols) * size], part.cols * size);
    }
  }
  return true;
}

bool check_blocks(GDALRasterBandH band, const Rect& rect) {
  return std::ranges::all_of(blocks_in_file_order(band, rect), [&](const StoredBlock& block) {
    return check_in_pieces(band, block.across, block.down);
  });
}

// In slabs, because a VRT works on a copy of all that is asked for, at four bytes a cell.
bool read_through_cache(GDALRasterBandH band, const Rect& rect, uint8_t* values, int64_t row_step) {
  constexpr int64_t slab_cells = 1 << 20;
  const int64_t slab_rows = divide_up(slab_cells, rect.cols);
  const int64_t row_bytes = row_step * value_bytes_of(band);
  for (int64_t done = 0; done < rect.rows; done += slab_rows) {
    const int64_t rows = std::min(slab_rows, rect.rows - done);
    if (GDAL(GDALRasterIOEx)(band, GF_Read, rect.col, rect.row + done, rect.cols, rows,
                             values + done * row_bytes, rect.cols, rows,
                             GDAL(GDALGetRasterDataType)(band), 0, row_bytes, nullptr) != CE_None) {
      return false;
    }
  }
  return true;
}

}  // namespace

// The mask inside a GeoTIFF is a dataset of its own, which has no driver. A mask that GDAL makes
// up has no number.
bool is_geotiff(GDALRasterBandH band) {
  GDALDatasetH dataset = GDAL(GDALGetBandDataset)(band);
  if (dataset == nullptr || GDAL(GDALGetBandNumber)(band) == 0) return false;
  if (GDAL(GDALGetDatasetDriver)(dataset) != nullptr) return driver_of(dataset) == "GTiff";
  return GDAL(GDALGetMetadataItem)(band, "IFD_OFFSET", "TIFF") != nullptr;
}

Rect rect_of(GDALRasterBandH band) {
  return {0, 0, GDAL(GDALGetRasterBandXSize)(band), GDAL(GDALGetRasterBandYSize)(band)};
}

Shape block_of(GDALRasterBandH band) {
  int cols = 0;
  int rows = 0;
  GDAL(GDALGetBlockSize)(band, &cols, &rows);
  return {std::max(cols, 1), std::max(rows, 1)};
}

int value_bytes_of(GDALRasterBandH band) {
  return GDAL(GDALGetDataTypeSizeBytes)(GDAL(GDALGetRasterDataType)(band));
}

bool has_huge_blocks(GDALRasterBandH band) {
  constexpr int64_t largest_block_bytes = 16 << 20;
  const auto [cols, rows] = block_of(band);
  return cols * rows > largest_block_bytes / value_bytes_of(band);
}

bool read_values(GDALRasterBandH band, const Rect& rect, uint8_t* values, int64_t row_step) {
  if (!is_geotiff(band)) return read_through_cache(band, rect, values, row_step);
  if (!has_huge_blocks(band)) return read_blocks(band, rect, values, row_step);
  return check_blocks(band, rect) && read_through_cache(band, rect, values, row_step);
}

bool read_mask(GDALRasterBandH mask, const Rect& rect, uint8_t* bytes) {
  if (value_bytes_of(mask) == 1) return read_values(mask, rect, bytes, rect.cols);
  if (is_geotiff(mask) && !check_blocks(mask, rect)) return false;
  return GDAL(GDALRasterIO)(mask, GF_Read, rect.col, rect.row, rect.cols, rect.rows, bytes,
                            rect.cols, rect.rows, GDT_Byte, 0, 0) == CE_None;
}

bool is_left_out(GDALRasterBandH band, const Rect& rect) {
  if (!is_geotiff(band)) return false;
  const int status = GDAL(GDALGetDataCoverageStatus)(band, rect.col, rect.row, rect.cols, rect.rows,
                                                     GDAL_DATA_COVERAGE_STATUS_DATA, nullptr);
  return status == GDAL_DATA_COVERAGE_STATUS_EMPTY;
}

}  // namespace patchcensus
