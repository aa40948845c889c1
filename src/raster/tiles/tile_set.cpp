#include "raster/tiles/tile_set.h"

#include <filesystem>

#include "grid/class_names.h"
#include "raster/blocks.h"
#include "raster/tiles/tile_reader.h"

namespace patchcensus {
namespace {

std::vector<TilePlace> places_of(const TileGrid& grid) {
  std::vector<TilePlace> places;
  for (const auto& [file, rect] : grid.tiles()) places.push_back({rect, rect.col, rect.row});
  return places;
}

class TileSet final : public CellSource {
 public:
  TileSet(std::shared_ptr<Snapshot> folder, std::vector<FileVersion> listed, TileGrid grid)
      : folder_(std::move(folder)), listed_(std::move(listed)), grid_(std::move(grid)) {}

  [[nodiscard]] const MapInfo& info() const override { return grid_.info(); }
  [[nodiscard]] Shape chunk_shape() const override { return grid_.chunk_shape(); }

  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    return reader_.read(rect, cells);
  }

  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    return is_gap(rect) ? std::optional(no_data) : std::nullopt;
  }

  [[nodiscard]] bool is_gap(const Rect& rect) const override { return reader_.is_gap(rect); }

  [[nodiscard]] Result<> check_unchanged() const override {
    return check_listing(*folder_, listed_);
  }

 private:
  [[nodiscard]] Result<BandReader> open(size_t index) const {
    const auto& [file, place] = grid_.tiles()[index];
    const std::string name = folder_->name() + file.name;
    TRY_ASSIGN(BandReader reader, BandReader::open(name, folder_->options()));
    // A stranger's server can send other bytes under the same ETag.
    if (rect_of(reader.band()) != Rect{0, 0, place.cols, place.rows}) return changed(name);
    return reader;
  }

  std::shared_ptr<Snapshot> folder_;
  std::vector<FileVersion> listed_;
  TileGrid grid_;
  ReadChecks checks_;
  TileReader reader_{*folder_, places_of(grid_), [this](size_t index) { return open(index); },
                     checks_};
};

}  // namespace

Result<StoredRaster> open_stored_tiles(std::shared_ptr<Snapshot> folder,
                                       const TileHeaders& headers) {
  if (!headers.conflict_of_names.empty()) return tiles_conflict(headers.conflict_of_names);
  TRY_ASSIGN(TileGrid grid, TileGrid::place(folder->name(), headers, folder->options().declared));
  std::vector<FileVersion> listed = headers.files();
  folder->pin_all(listed);
  StoredRaster stored{.is_transposed = grid.is_transposed()};
  for (const PlacedTile& tile : grid.tiles()) stored.tiles.push_back(tile.rect);
  stored.cells = std::make_unique<TileSet>(std::move(folder), std::move(listed), std::move(grid));
  return stored;
}

Result<std::unique_ptr<CellSource>> open_tile_set(const std::shared_ptr<Snapshot>& folder,
                                                  const TileHeaders& headers) {
  TRY_ASSIGN(StoredRaster stored, open_stored_tiles(folder, headers));
  return make_readable(std::move(stored), folder->options());
}

bool is_folder_of_tiles(const std::string& path) {
  if (std::error_code ignored;
      !std::filesystem::is_directory(path, ignored) && !is_folder_url(path))
    return false;
  const auto files = list_files(path.ends_with('/') ? path : path + "/", {});
  // If it cannot be listed, opening it will say why.
  return !files || std::ranges::any_of(*files, is_tile, &FileVersion::name);
}

Result<std::unique_ptr<CellSource>> open_files(const std::string& path,
                                               const RasterOptions& options) {
  std::error_code ignored;
  const bool is_directory = std::filesystem::is_directory(path, ignored);
  if (!is_directory && !is_folder_url(path)) return open_raster(path, options);

  TRY_ASSIGN(const auto folder, Snapshot::of(path.ends_with('/') ? path : path + "/", options));
  TRY_ASSIGN(const Listing listing, list_tiles(*folder));
  if (listing.files.empty() && is_directory) {
    // Some of GDAL's formats are folders too.
    auto raster = open_raster(path, options);
    const auto has = [&](const char* name) {
      return std::filesystem::exists(std::filesystem::path(path) / name, ignored);
    };
    if (raster || has(".zgroup") || has(".zarray")) return raster;
    if (has("zarr.json") || (has("snapshots") && has("manifests"))) {
      return fail(Problem::bad_input,
                  "The folder {} is a store of Zarr 3 or Icechunk, which the installed GDAL cannot "
                  "read as one map; open it with xarray, and give that array to patchcensus.run.",
                  path);
    }
    return fail(Problem::bad_input,
                "The folder {} holds no .tif files and no whole imported map; if an import was "
                "interrupted, run it again.",
                path);
  }
  TRY_ASSIGN(const TileHeaders headers, read_tile_headers(*folder, listing, listing.files));
  return open_tile_set(folder, headers);
}

}  // namespace patchcensus
