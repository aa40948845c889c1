#include "raster/write_geotiff.h"

#include <tbb/parallel_pipeline.h>
#include <tbb/task_arena.h>
#include <atomic>

#include "raster/crs/georeference.h"
#include "raster/gdal.h"
#include "raster/legend.h"
#include "raster/tiff_blocks.h"

namespace patchcensus {
namespace {

constexpr int64_t block_side = 512;
constexpr int64_t block_bytes = block_side * block_side;
constexpr int64_t chunk_side = 2 * block_side;
constexpr uint8_t nodata_byte = 255;

struct Block {
  Rect rect;
  std::vector<uint8_t> bytes;  // Padded to a whole block, and then deflated.
};
using Blocks = Result<std::vector<Block>>;

Result<Block> cut_block(const Cells& cells, const Rect& rect) {
  Block block{rect, std::vector<uint8_t>(block_bytes, nodata_byte)};
  std::array<uint16_t, 256> stored;  // Above 255 for a class that does not fit.
  std::ranges::transform(cells.palette, stored.begin(), [](Code code) {
    return code == no_data ? nodata_byte : code >= 0 && code < nodata_byte ? code : 256;
  });
  unsigned seen = 0;
  for (int64_t line = 0; line < rect.rows; ++line) {
    const uint8_t* in = cells.at(rect.col, rect.row + line);
    uint8_t* out = &block.bytes[line * block_side];
    for (int64_t i = 0, cols = rect.cols; i < cols; ++i) {
      const uint16_t value = stored[in[i]];
      seen |= value;
      out[i] = static_cast<uint8_t>(value);
    }
  }
  if (seen <= UINT8_MAX) return block;
  return fail(Problem::bad_input,
              "Only classes 0 to 254 can be written as a GeoTIFF; renumber the others first.");
}

// A block of no-data becomes empty, and is left out of the file. GDAL could deflate on threads of
// its own, but would wait for ever if it failed to start one.
void deflate(std::vector<uint8_t>& bytes) {
  if (std::ranges::all_of(bytes, [](uint8_t byte) { return byte == nodata_byte; })) {
    return bytes.clear();
  }
  thread_local std::vector<uint8_t> packed(2 * block_bytes);
  size_t size = 0;
  if (GDAL(CPLZLibDeflate)(bytes.data(), bytes.size(), /*nLevel=*/2, packed.data(), packed.size(),
                           &size) == nullptr) {
    throw std::bad_alloc();
  }
  bytes.assign(packed.data(), packed.data() + size);
}

Blocks read_blocks(const CellSource& source, const Rect& chunk) {
  if (source.is_gap(chunk)) return std::vector<Block>{{chunk, {}}};
  thread_local Cells cells;
  TRY(source.read(chunk, cells));
  std::vector<Block> blocks;
  for (const Rect& block : tiles_of(chunk, {block_side, block_side})) {
    TRY_ASSIGN(blocks.emplace_back(), cut_block(cells, block));
    deflate(blocks.back().bytes);
  }
  return blocks;
}

Result<> write_blocks(Blocks& blocks, GDALRasterBandH band, const StagedOutput& output,
                      const ProgressSink& progress) {
  if (!blocks) return fail(blocks.error());
  const ErrorTrap trap;
  for (auto& [rect, bytes] : *blocks) {
    const uint32_t index = block_index(band, rect.col / block_side, rect.row / block_side);
    const bool is_written =
        bytes.empty() ||
        GDAL(TIFFWriteRawTile)(tiff_of(band), index, bytes.data(), std::ssize(bytes)) >= 0;
    if (!is_written || trap.sprung()) return output.cannot_write(trap.reason());
    if (progress) progress(rect.cell_count());
  }
  return {};
}

Result<> copy_cells(const CellSource& source, GDALRasterBandH band, const StagedOutput& output,
                    int threads, const ProgressSink& progress) {
  const Rect map = source.info().rect();
  const int64_t across = divide_up(map.cols, chunk_side);
  int64_t next = 0;
  Result<> outcome;
  std::atomic<bool> failed = false;
  const auto pick = [&](tbb::flow_control& flow) {
    const int64_t index = next++;
    const Rect chunk = intersect(
        map, {index % across * chunk_side, index / across * chunk_side, chunk_side, chunk_side});
    if (chunk.empty() || failed) flow.stop();
    return chunk;
  };
  const auto read = [&](const Rect& chunk) { return read_blocks(source, chunk); };
  const auto write = [&](Blocks blocks) {
    if (outcome) outcome = write_blocks(blocks, band, output, progress);
    failed = !outcome;
  };
  tbb::task_arena(threads).execute([&] {
    tbb::parallel_pipeline(
        4 * threads, tbb::make_filter<void, Rect>(tbb::filter_mode::serial_in_order, pick) &
                         tbb::make_filter<Rect, Blocks>(tbb::filter_mode::parallel, read) &
                         tbb::make_filter<Blocks, void>(tbb::filter_mode::serial_in_order, write));
  });
  return outcome;
}

Dataset create_geotiff(const std::string& path, const MapInfo& map) {
  const std::string cols = fmt::format("BLOCKXSIZE={}", block_side);
  const std::string rows = fmt::format("BLOCKYSIZE={}", block_side);
  // Deflate, because everything reads it and its checksum shows damage. SPARSE_OK also spares a
  // failed attempt from filling in all the blocks that it never reached.
  const char* const options[] = {
      "TILED=YES",        cols.c_str(),    rows.c_str(), "COMPRESS=DEFLATE",
      "BIGTIFF=IF_SAFER", "SPARSE_OK=YES", nullptr};
  Dataset dataset(GDAL(GDALCreate)(GDAL(GDALGetDriverByName)("GTiff"), path.c_str(), map.shape.cols,
                                   map.shape.rows, 1, GDT_Byte, options));
  if (!dataset) return nullptr;
  auto transform = map.transform;
  GDAL(GDALSetGeoTransform)(dataset.get(), transform.data());
  if (const Crs crs = crs_from(map.crs_wkt)) GDAL(GDALSetSpatialRef)(dataset.get(), crs.get());
  GDALRasterBandH band = GDAL(GDALGetRasterBand)(dataset.get(), 1);
  GDAL(GDALSetRasterNoDataValue)(band, nodata_byte);
  write_legend(map.legend, band);
  GDAL(GDALFlushCache)(dataset.get());  // Writes the header, which libtiff needs before any block.
  return dataset;
}

}  // namespace

Result<> write_geotiff(const CellSource& source, const StagedOutput& output,
                       const std::string& path, int threads, const ProgressSink& progress) {
  TRY(load_gdal());
  threads = std::max(threads, 1);
  const ErrorTrap trap;
  Dataset dataset = create_geotiff(path, source.info());
  if (!dataset || trap.sprung()) return output.cannot_write(trap.reason());
  TRY(copy_cells(source, GDAL(GDALGetRasterBand)(dataset.get(), 1), output, threads, progress));
  dataset.reset();
  if (trap.sprung()) return output.cannot_write(trap.reason());
  return output.check_writes();
}

}  // namespace patchcensus
