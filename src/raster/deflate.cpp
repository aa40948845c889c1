#include "raster/deflate.h"

#include "raster/blocks.h"
#include "raster/tiff_blocks.h"

namespace patchcensus {
namespace {

uint16_t tag_of(TIFF* tiff, uint32_t tag) {
  uint16_t value = 0;
  GDAL(TIFFGetFieldDefaulted)(tiff, tag, &value);
  return value;
}

bool is_deflated(TIFF* tiff) {
  const uint16_t compression = tag_of(tiff, TIFFTAG_COMPRESSION);
  return (compression == COMPRESSION_ADOBE_DEFLATE || compression == COMPRESSION_DEFLATE) &&
         tag_of(tiff, TIFFTAG_FILLORDER) == FILLORDER_MSB2LSB;
}

bool inflates_to_values(TIFF* tiff, int value_bytes) {
  return tag_of(tiff, TIFFTAG_SAMPLESPERPIXEL) == 1 &&
         tag_of(tiff, TIFFTAG_BITSPERSAMPLE) == 8 * value_bytes &&
         tag_of(tiff, TIFFTAG_PREDICTOR) == PREDICTOR_NONE && GDAL(TIFFIsByteSwapped)(tiff) == 0;
}

}  // namespace

Inflated inflate_block(GDALRasterBandH band, int64_t across, int64_t down,
                       std::vector<uint8_t>& bytes) {
  TIFF* tiff = tiff_of(band);
  if (tiff == nullptr || !is_deflated(tiff)) return Inflated::ask_gdal;

  const int64_t rows = block_of(band).rows;
  const bool tiled = GDAL(TIFFIsTiled)(tiff) != 0;
  const uint32_t index = block_index(band, across, down);
  const uint64_t packed_bytes = GDAL(TIFFGetStrileByteCount)(tiff, index);
  const uint64_t full_bytes = (tiled ? GDAL(TIFFTileSize) : GDAL(TIFFStripSize))(tiff);
  const uint64_t row_bytes = (tiled ? GDAL(TIFFTileRowSize) : GDAL(TIFFScanlineSize))(tiff);
  // Left out of a sparse file; or one tall strip, of which GDAL makes a block from each row.
  if (packed_bytes == 0 || full_bytes > rows * row_bytes) return Inflated::ask_gdal;

  // Some writers pad the last strip. Deflate itself adds only a few bytes to what it cannot shrink.
  const uint64_t room_bytes = 2 * full_bytes + 1024;
  std::vector<uint8_t> packed(std::min(packed_bytes, room_bytes));
  bytes.resize(std::max<size_t>(bytes.size(), room_bytes));
  const auto read_raw = tiled ? GDAL(TIFFReadRawTile) : GDAL(TIFFReadRawStrip);
  size_t size = 0;
  if (read_raw(tiff, index, packed.data(), packed.size()) < 0 ||
      !GDAL(CPLZLibInflate)(packed.data(), packed.size(), bytes.data(), room_bytes, &size)) {
    GDAL(CPLError)(CE_Failure, CPLE_FileIO, "block %u fails its checksum", index);
    return Inflated::damaged;
  }
  return size >= full_bytes && inflates_to_values(tiff, value_bytes_of(band)) ? Inflated::values
                                                                              : Inflated::ask_gdal;
}

}  // namespace patchcensus
