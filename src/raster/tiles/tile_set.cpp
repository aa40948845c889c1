#include "raster/tiles/tile_set.h"

#include <filesystem>

#include "base/some_of.h"
#include "grid/class_names.h"
#include "raster/blocks.h"
#include "raster/tiles/resampled.h"
#include "raster/tiles/tile_reader.h"

namespace patchcensus {
namespace {

std::vector<TilePlace> places_of(const TileGrid& grid, OnTop on_top) {
  std::vector<TilePlace> places;
  for (const auto& [file, rect] : grid.tiles()) places.push_back({rect, rect.col, rect.row});
  if (on_top == OnTop::first) std::ranges::reverse(places);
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
    const auto& [file, place] =
        grid_.tiles()[on_top_ == OnTop::first ? grid_.tiles().size() - 1 - index : index];
    const std::string name = path_of_tile(folder_->name(), file.name, folder_->options());
    TRY_ASSIGN(BandReader reader, BandReader::open(name, folder_->options()));
    // A stranger's server can send other bytes under the same ETag.
    if (rect_of(reader.band()) != Rect{0, 0, place.cols, place.rows}) return changed(name);
    return reader;
  }

  [[nodiscard]] TileReader::Conflict conflict() const {
    if (on_top_ != OnTop::neither) return {};
    return [this](size_t index, const Rect& cell) {
      std::vector<std::string> others;
      for (const size_t other : grid_.touching(cell)) {
        if (other != index) others.push_back(grid_.tiles()[other].file.name);
      }
      return fail(
                 Problem::bad_input,
                 "In {}, the tile {} overlaps {} and has other classes there; remove one, or say "
                 "which lies on top, by the order of their names: --on-top first or --on-top last.",
                 folder_->name(), grid_.tiles()[index].file.name, some_of(others))
          .value();
    };
  }

  std::shared_ptr<Snapshot> folder_;
  OnTop on_top_ = folder_->options().on_top;
  std::vector<FileVersion> listed_;
  TileGrid grid_;
  ReadChecks checks_;
  TileReader reader_{*folder_, places_of(grid_, on_top_),
                     [this](size_t index) { return open(index); }, checks_, conflict()};
};

Result<StoredRaster> open_zones(const std::shared_ptr<Snapshot>& folder, const TileHeaders& headers,
                                const std::vector<FileVersion>& listed) {
  TRY_ASSIGN(const auto sets, split_by_grid(headers));
  const auto all = std::make_shared<const std::vector<FileVersion>>(listed);
  std::vector<Zone> zones;
  for (const TileHeaders& set : sets) {
    TRY_ASSIGN(const TileGrid grid,
               TileGrid::place(folder->name(), set, folder->options().declared));
    Zone& zone = zones.emplace_back();
    zone.open = [=]() -> Result<std::shared_ptr<const CellSource>> {
      return make_readable(
          {std::make_unique<TileSet>(folder, *all, grid), false, grid.is_transposed()},
          folder->options());
    };
    TRY_ASSIGN(const auto cells, zone.open());
    zone.info = cells->info();
    for (const PlacedTile& tile : grid.tiles()) zone.tiles.push_back(tile.rect);
    if (grid.is_transposed()) zone.tiles = {zone.info.rect()};
  }
  if (folder->options().on_top == OnTop::first) std::ranges::reverse(zones);
  return resampled(std::move(zones), *folder->options().onto);
}

}  // namespace

Result<StoredRaster> open_stored_tiles(std::shared_ptr<Snapshot> folder,
                                       const TileHeaders& headers) {
  if (!headers.conflict_of_names.empty()) return tiles_conflict(headers.conflict_of_names);
  std::vector<FileVersion> listed = headers.files();
  // A tile in a zip is no file of its own.
  if (!folder->options().tiles.empty())
    std::erase_if(listed, [](const FileVersion& file) { return file.version.empty(); });
  folder->pin_all(listed);
  if (folder->options().onto && !headers.by_format.empty())
    return open_zones(folder, headers, listed);
  TRY_ASSIGN(TileGrid grid, TileGrid::place(folder->name(), headers, folder->options().declared));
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
  if (!is_directory && !is_set_of_tiles(path, options)) return open_raster(path, options);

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
