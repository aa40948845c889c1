#include "raster/whole_file.h"

#include <algorithm>
#include <set>
#include <vector>

#include "raster/archive_member.h"
#include "raster/blocks.h"
#include "raster/files/locations.h"
#include "raster/files/read_watch.h"
#include "raster/files/snapshot.h"
#include "raster/read_checks.h"
#include "raster/stated_length.h"

namespace patchcensus {
namespace {

// A further handle, all of whose reads can be watched. Null if that fails.
Dataset open_again(GDALDatasetH dataset) {
  const ErrorTrap ignored;
  std::string name = GDAL(GDALGetDescription)(dataset);
  if (is_in_archive(name) && name.find(watched_prefix) == name.npos) {
    name.insert(start_of_archive(name), watched_prefix);
  }
  const std::string driver = driver_of(dataset);
  const char* const drivers[] = {driver.c_str(), nullptr};
  return Dataset(GDAL(GDALOpenEx)(name.c_str(), GDAL_OF_RASTER, drivers, nullptr, nullptr));
}

// These notice a missing end themselves, read for themselves, or have a stated length. To find
// their last block, many would have to decode all the others.
bool needs_no_probe(const std::string& driver) {
  return driver.starts_with("HDF") ||
         std::set<std::string_view>{"GTiff",      "VRT", "netCDF", "Zarr",    "PNG",
                                    "JPEG",       "GIF", "BIGGIF", "GPKG",    "MBTiles",
                                    "ENVI",       "XYZ", "GRIB",   "AAIGrid", "GRASSASCIIGrid",
                                    "JP2OpenJPEG"}
             .contains(driver);
}

class EndWatch final : public ReadWatch {
 public:
  explicit EndWatch(bool fills) : fills_(fills) {}

  void on_read(const std::string& path, uint64_t /*offset*/, std::string_view /*bytes*/) override {
    last_path_ = path;
  }

  [[nodiscard]] bool on_end(std::span<char> rest) override {
    short_file = last_path_;
    if (fills_) std::ranges::fill(rest, '\xff');
    const bool has_filled = fills_;
    fills_ &= ++fillings_ < most_fillings;
    return has_filled;
  }

  std::string short_file;  // Empty unless a read ran past an end.

 private:
  static constexpr int most_fillings = 1000;  // For a driver that reads until it finds the end.

  bool fills_;
  int fillings_ = 0;
  std::string last_path_;
};

// Some formats store the bottom row first, and some column by column. Empty after an error, which
// GDAL will raise again when those cells are read.
std::vector<uint8_t> cells_at_corners(GDALDatasetH dataset, EndWatch& watch) {
  const Dataset again = open_again(dataset);
  const ErrorTrap trap;
  const ReadWatch::Scope scope(&watch);
  std::vector<uint8_t> cells;
  for (const int number : std::set{1, GDAL(GDALGetRasterCount)(dataset)}) {
    GDALRasterBandH band = again ? GDAL(GDALGetRasterBand)(again.get(), number) : nullptr;
    if (band == nullptr) return {};
    const Rect whole = rect_of(band);
    const auto [cols, rows] = block_of(band);
    for (const int64_t row : {int64_t{0}, (whole.rows - 1) / rows * rows}) {
      constexpr int64_t most_cells = 1 << 22;
      Rect corner = intersect(whole, {(whole.cols - 1) / cols * cols, row, cols, rows});
      const int64_t left_out =
          std::max<int64_t>(0, corner.rows - divide_up(most_cells, corner.cols));
      corner.row += row > 0 || rows >= whole.rows ? left_out : 0;
      corner.rows -= left_out;
      const size_t start = cells.size();
      cells.resize(start + corner.cell_count() * value_bytes_of(band));
      if (!read_values(band, corner, &cells[start], corner.cols) || trap.sprung()) return {};
    }
  }
  return cells;
}

Result<> check_no_cell_lies_past_an_end(GDALDatasetH dataset) {
  if (needs_no_probe(driver_of(dataset)) || files_of(dataset).empty()) return {};
  // The driver of PCIDSK fills no buffers, and it aborts if its table of tiles reads as zeros.
  const bool is_pcidsk = driver_of(dataset) == "PCIDSK";
  EndWatch plain(/*fills=*/is_pcidsk);
  const std::vector<uint8_t> cells = cells_at_corners(dataset, plain);
  if (plain.short_file.empty()) return {};
  if (!is_pcidsk) {
    EndWatch filling(/*fills=*/true);
    const std::vector<uint8_t> others = cells_at_corners(dataset, filling);
    if (cells.empty() || others.empty() || others == cells) return {};
  }
  return fail(Problem::bad_input,
              "{} is cut short: some of its cells lie past its end; fetch or export it again.",
              without_remote_prefix(plain.short_file));
}

}  // namespace

Result<> check_file_is_whole(GDALDatasetH dataset) {
  const std::string name = GDAL(GDALGetDescription)(dataset);
  const std::string driver = driver_of(dataset);
  if ((driver == "GTiff" && !is_in_archive(name)) || GDAL(GDALGetRasterCount)(dataset) == 0) {
    return {};
  }
  return Snapshot::current()->check_once("whole " + name, [&]() -> Result<> {
    // A VRT lists its members, and each of those is checked when it is opened.
    if (driver == "VRT") return check_stated_length(dataset);
    // Listing a dataset's files looks for side files, so only those in archives are asked.
    if (is_in_archive(name)) {
      for (const std::string& path : files_of(dataset)) TRY(check_archive_member(path));
    }
    TRY(check_stated_length(dataset));
    return check_no_cell_lies_past_an_end(dataset);
  });
}

Result<> check_blocks_in_archive(GDALDatasetH dataset, bool needs_every_chunk) {
  if (!is_in_archive(GDAL(GDALGetDescription)(dataset))) return {};
  if (driver_of(dataset) == "GTiff") {
    for (const std::string& path : files_of(dataset)) TRY(DeflatedBlocks(path).check_all());
  }
  const Dataset again = driver_of(dataset) == "Zarr" ? open_again(dataset) : nullptr;
  if (!again) return {};
  ReadChecks checks;
  if (needs_every_chunk) checks.require_every_chunk();
  checks.require_archives_checksums();
  for (int number = 1; number <= GDAL(GDALGetRasterCount)(again.get()); ++number) {
    GDALRasterBandH band = GDAL(GDALGetRasterBand)(again.get(), number);
    TRY(checks.watch(band, [&] {
      const auto [cols, rows] = block_of(band);
      const ErrorTrap ignored;  // It will be raised again.
      std::array<uint8_t, 16> value{};
      for (int64_t row = 0; row < rect_of(band).rows; row += rows) {
        for (int64_t col = 0; col < rect_of(band).cols; col += cols) {
          std::ignore = read_values(band, {col, row, 1, 1}, value.data(), 1);
        }
      }
      return true;
    }));
  }
  return {};
}

}  // namespace patchcensus
