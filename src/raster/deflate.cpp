#include "raster/deflate.h"

#include "raster/blocks.h"
#include "raster/deflated_blocks.h"
#include "raster/files/snapshot.h"
#include "raster/tiff_blocks.h"

namespace patchcensus {
namespace {

uint16_t tag_of(TIFF* tiff, uint32_t tag) {
  uint16_t value = 0;
  GDAL(TIFFGetFieldDefaulted)(tiff, tag, &value);
  return value;
}

bool inflates_to_values(TIFF* tiff, int value_bytes) {
  return tag_of(tiff, TIFFTAG_SAMPLESPERPIXEL) == 1 &&
         tag_of(tiff, TIFFTAG_BITSPERSAMPLE) == 8 * value_bytes &&
         tag_of(tiff, TIFFTAG_PREDICTOR) == PREDICTOR_NONE && GDAL(TIFFIsByteSwapped)(tiff) == 0;
}

bool may_have_checksums(TIFF* tiff) {
  return is_deflated(tiff) || is_zstd(tiff);
}

Inflated damaged(uint32_t index) {
  GDAL(CPLError)(CE_Failure, CPLE_FileIO, "block %u fails its checksum", index);
  return Inflated::damaged;
}

}  // namespace

bool check_in_pieces(GDALRasterBandH band, int64_t across, int64_t down) {
  TIFF* tiff = tiff_of(band);
  if (tiff == nullptr || !may_have_checksums(tiff)) return true;
  const uint32_t index = block_index(band, across, down);
  const std::string key = fmt::format("block {} of {}", GDAL(TIFFGetStrileOffset)(tiff, index),
                                      GDAL(TIFFFileName)(tiff));
  if (Snapshot::current()->check_once(key, [&] { return check_block(tiff, index); })) return true;
  damaged(index);
  return false;
}

Inflated inflate_block(GDALRasterBandH band, int64_t across, int64_t down,
                       std::vector<uint8_t>& bytes) {
  TIFF* tiff = tiff_of(band);
  if (tiff == nullptr || !may_have_checksums(tiff)) return Inflated::ask_gdal;

  const int64_t rows = block_of(band).rows;
  const bool tiled = GDAL(TIFFIsTiled)(tiff) != 0;
  const uint32_t index = block_index(band, across, down);
  const uint64_t packed_bytes = GDAL(TIFFGetStrileByteCount)(tiff, index);
  const uint64_t full_bytes = (tiled ? GDAL(TIFFTileSize) : GDAL(TIFFStripSize))(tiff);
  const uint64_t row_bytes = (tiled ? GDAL(TIFFTileRowSize) : GDAL(TIFFScanlineSize))(tiff);
  if (packed_bytes == 0) return Inflated::ask_gdal;  // Left out of a sparse file.
  if (full_bytes >
      rows * row_bytes) {  // One tall strip, of which GDAL makes a block from each row.
    return check_in_pieces(band, across, down) ? Inflated::ask_gdal : Inflated::damaged;
  }
  if (is_zstd(tiff)) return zstd_block_passes(tiff, index) ? Inflated::ask_gdal : damaged(index);

  // GDAL will inflate interleaved bands itself, and a second copy of a large block may not fit.
  if (full_bytes > most_bytes_inflated_at_once) {
    return check_in_pieces(band, across, down) ? Inflated::ask_gdal : Inflated::damaged;
  }

  // Deflate itself adds only a few bytes to what it cannot shrink.
  const uint64_t room_bytes = room_for_block_bytes(tiff);
  std::vector<uint8_t> packed(std::min(packed_bytes, room_bytes));
  bytes.resize(std::max<size_t>(bytes.size(), room_bytes));
  const auto read_raw = tiled ? GDAL(TIFFReadRawTile) : GDAL(TIFFReadRawStrip);
  size_t size = 0;
  if (read_raw(tiff, index, packed.data(), packed.size()) < 0 ||
      !GDAL(CPLZLibInflate)(packed.data(), packed.size(), bytes.data(), room_bytes, &size)) {
    return damaged(index);
  }
  return size >= full_bytes && inflates_to_values(tiff, value_bytes_of(band)) ? Inflated::values
                                                                              : Inflated::ask_gdal;
}

}  // namespace patchcensus
