#include "raster/lossy_lerc.h"

#include <zlib.h>
#include <zstd.h>
#include <cstring>
#include <memory>

#include "raster/tiff_blocks.h"

namespace patchcensus {
namespace {

constexpr size_t header_bytes = 64;

// Enough for zstd, which gives nothing before the end of its first 128 KiB.
std::string start_of_first_block(TIFF* tiff, const char* path) {
  const uint32_t blocks =
      GDAL(TIFFIsTiled)(tiff) != 0 ? GDAL(TIFFNumberOfTiles)(tiff) : GDAL(TIFFNumberOfStrips)(tiff);
  uint32_t block = 0;
  while (block < blocks && GDAL(TIFFGetStrileByteCount)(tiff, block) == 0) ++block;
  const File file = block < blocks ? open_file(path) : nullptr;
  if (!file) return "";
  std::string bytes(std::min<uint64_t>(GDAL(TIFFGetStrileByteCount)(tiff, block), 256 << 10), '\0');
  GDAL(VSIFSeekL)(file.get(), GDAL(TIFFGetStrileOffset)(tiff, block), SEEK_SET);
  bytes.resize(GDAL(VSIFReadL)(bytes.data(), 1, bytes.size(), file.get()));
  return bytes;
}

// What cannot be decoded is left as zeros. Reading the cells will report that.
std::string header_in(std::string block, const std::string& compression) {
  std::string header(header_bytes, '\0');
  if (compression == "LERC_DEFLATE") {
    uLongf size = header.size();
    uncompress(reinterpret_cast<Bytef*>(header.data()), &size,
               reinterpret_cast<const Bytef*>(block.data()), block.size());
  } else if (compression == "LERC_ZSTD") {
    const std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context(ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx);
    ZSTD_inBuffer in{block.data(), block.size(), 0};
    ZSTD_outBuffer out{header.data(), header.size(), 0};
    if (context) ZSTD_decompressStream(context.get(), &out, &in);
  } else {
    block.copy(header.data(), header.size());
  }
  return header;
}

}  // namespace

bool is_lossy_lerc(GDALDatasetH dataset) {
  if (driver_of(dataset) != "GTiff") return false;
  const std::string compression =
      text_of(GDAL(GDALGetMetadataItem)(dataset, "COMPRESSION", "IMAGE_STRUCTURE"));
  if (!compression.starts_with("LERC")) return false;
  TIFF* tiff = tiff_of(GDAL(GDALGetRasterBand)(dataset, 1));
  if (tiff == nullptr) return false;
  const std::string header =
      header_in(start_of_first_block(tiff, GDAL(TIFFFileName)(tiff)), compression);
  if (!header.starts_with("Lerc2 ")) return false;

  // After its version come six numbers of four bytes, and more in later versions. Then the error.
  const char version = header[6];
  const size_t numbers = version >= 6 ? 10 : version >= 4 ? 8 : version == 3 ? 7 : 6;
  double error = 0;
  std::memcpy(&error, &header[10 + 4 * numbers], sizeof error);
  return error > 0.5;  // Whole numbers are stored exactly up to that.
}

}  // namespace patchcensus
