#include "raster/layout.h"

#include <cmath>

#include "raster/blocks.h"
#include "raster/open_dataset.h"
#include "raster/vrt/vrt_band.h"
#include "raster/vrt/vrt_xml.h"

namespace patchcensus {
namespace {

constexpr int64_t chunk_side = 1024;

// What each thread may hold of a file in strips. Less would make bands thin, and so all rim.
constexpr int64_t band_budget_bytes = 8 << 20;

// How the cells lie on disk, beneath any VRT.
struct Storage {
  Shape block;
  bool striped = false;
  bool top_down_only = false;
  bool aligned = true;  // Its blocks lie on the map's own grid.
};

// GDAL presents a tall single strip as many blocks of one row, but only the first has an offset.
bool is_one_strip(GDALRasterBandH band) {
  const auto has_offset = [&](int strip) {
    const std::string item = fmt::format("BLOCK_OFFSET_0_{}", strip);
    return GDAL(GDALGetMetadataItem)(band, item.c_str(), "TIFF") != nullptr;
  };
  const int rows = GDAL(GDALGetRasterBandYSize)(band);
  return block_of(band).rows == 1 && rows > 1 && has_offset(0) && !has_offset(1) &&
         !has_offset(rows - 1);
}

Storage storage_of_file(GDALRasterBandH band) {
  const std::string driver = driver_of(GDAL(GDALGetBandDataset)(band));
  const bool stream = driver == "PNG" || driver == "AAIGrid" || driver == "XYZ" ||
                      driver == "BIGGIF" || (driver == "GTiff" && is_one_strip(band));
  const Shape block = block_of(band);
  return {.block = block,
          .striped = block.cols == GDAL(GDALGetRasterBandXSize)(band),
          .top_down_only = stream || has_huge_blocks(band)};
}

Result<Storage> storage_of(GDALRasterBandH band, int depth) {
  TRY_ASSIGN(const auto vrt, read_vrt_band(band));
  if (!vrt || vrt->members.empty() || vrt->kind == VrtKind::warped || depth == deepest_nesting)
    return storage_of_file(band);
  const VrtMember& largest = *std::ranges::max_element(vrt->members, {}, [](const VrtMember& each) {
    return each.spans[0].to_size * each.spans[1].to_size;
  });
  const auto dataset = open_dataset(largest.path);
  if (!dataset || GDAL(GDALGetRasterCount)(dataset->get()) == 0) {
    return storage_of_file(band);  // Reading that member will say what is wrong with it.
  }
  GDALRasterBandH inner = GDAL(GDALGetRasterBand)(dataset->get(), 1);
  TRY_ASSIGN(Storage storage, storage_of(inner, depth + 1));
  const auto is_aligned = [](const MemberSpan& span, int64_t block) {
    return std::fmod(std::round(span.to), static_cast<double>(block)) == 0;
  };
  storage.aligned &= std::ranges::all_of(vrt->members, [&](const VrtMember& member) {
    return is_aligned(member.spans[0], storage.block.cols) &&
           is_aligned(member.spans[1], storage.block.rows);
  });
  return storage;
}

int64_t whole_blocks(int64_t wanted, int64_t block) {
  return std::max<int64_t>(1, wanted / block) * block;
}

}  // namespace

Result<Layout> choose_layout(GDALRasterBandH band) {
  TRY_ASSIGN(const Storage storage, storage_of(band, 0));
  const int64_t map_cols = GDAL(GDALGetRasterBandXSize)(band);
  const auto band_rows = [&](int64_t cols) {
    return std::clamp<int64_t>(band_budget_bytes / value_bytes_of(band) / cols, 1, chunk_side);
  };
  if (storage.top_down_only) return Layout{{map_cols, band_rows(map_cols)}, true};
  if (storage.striped) {
    // In a wide mosaic a band is as wide as one member, so a strip is decoded twice at worst.
    const bool whole_width = storage.block.cols < chunk_side || 4 * storage.block.cols > map_cols;
    const int64_t cols = whole_width && storage.block.rows <= band_rows(map_cols)
                             ? map_cols
                             : std::min(map_cols, whole_blocks(chunk_side, storage.block.cols));
    return Layout{{cols, whole_blocks(band_rows(cols), storage.block.rows)}};
  }
  // A block that straddles two chunks is decoded for both, and larger chunks have fewer such.
  const int64_t side = storage.aligned ? chunk_side : 2 * chunk_side;
  return Layout{{whole_blocks(side, storage.block.cols), whole_blocks(side, storage.block.rows)}};
}

Shape chunk_for_tiles(Shape chunk, int64_t tile_cols, const std::vector<Rect>& places) {
  if (chunk.cols == tile_cols) return {whole_blocks(chunk_side, tile_cols), chunk.rows};  // Strips.
  const bool aligned = std::ranges::all_of(places, [&](const Rect& place) {
    return place.col % chunk.cols == 0 && place.row % chunk.rows == 0;
  });
  return aligned ? chunk : Shape{2 * chunk.cols, 2 * chunk.rows};
}

}  // namespace patchcensus
