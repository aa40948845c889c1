#include "raster/tiles/tile_set.h"

#include <malloc.h>
#include <list>
#include <mutex>

#include "grid/paste.h"
#include "raster/band_reader.h"
#include "raster/blocks.h"
#include "raster/tiles/tile_grid.h"

namespace patchcensus {
namespace {

// Besides those that are being read. Each holds a file open, and its table of blocks in memory.
constexpr size_t most_idle_tiles = 32;

// GDAL keeps a tile's metadata and its last block too, with all its bands. A sandbox has a limit,
// and only one thread, so there the growth of the heap says what each tile holds.
constexpr int64_t most_idle_bytes_in_a_sandbox = 48 << 20;

struct OpenTile {
  size_t index = 0;
  BandReader reader;
  int64_t held_bytes = 0;  // Zero outside a sandbox.
};

// Sets `cells` to no-data. Keeping the palette of a tile lets Paste copy bytes as they are.
void make_gap(const Rect& rect, Cells& cells) {
  cells.reset(rect);
  const size_t byte = (std::ranges::find(cells.palette, no_data) - cells.palette.begin()) % 256;
  cells.palette[byte] = no_data;
  cells.fill(rect, static_cast<uint8_t>(byte));
}

class TileSet final : public CellSource {
 public:
  TileSet(std::shared_ptr<Snapshot> folder, std::vector<FileVersion> listed, TileGrid grid)
      : folder_(std::move(folder)), listed_(std::move(listed)), grid_(std::move(grid)) {}

  [[nodiscard]] const MapInfo& info() const override { return grid_.info(); }
  [[nodiscard]] Shape chunk_shape() const override { return grid_.chunk_shape(); }

  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    const auto touched = grid_.touching(rect);
    if (touched.size() == 1 && grid_.tiles()[touched[0]].rect.contains(rect)) {
      return read_tile(touched[0], rect, cells);
    }
    thread_local Cells part;
    Paste paste(rect, cells);
    std::vector<MosaicMember> members;
    for (const size_t index : touched) {
      members.push_back({.rect = intersect(rect, grid_.tiles()[index].rect)});
      TRY(read_tile(index, members.back().rect, part));
      TRY(paste.add(part));
    }
    for (const Rect& gap : view_of(rect, members).gaps) {
      make_gap(gap, part);
      TRY(paste.add(part));
    }
    return {};
  }

  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    return is_gap(rect) ? std::optional(no_data) : std::nullopt;
  }

  [[nodiscard]] bool is_gap(const Rect& rect) const override {
    return grid_.touching(rect).empty();
  }

  [[nodiscard]] Result<> check_unchanged() const override {
    return check_listing(*folder_, listed_);
  }

 private:
  // A reader that has failed is dropped: it may have cached zeros for what it could not read.
  [[nodiscard]] Result<> read_tile(size_t index, const Rect& rect, Cells& cells) const {
    const Rect& place = grid_.tiles()[index].rect;
    const Rect within{rect.col - place.col, rect.row - place.row, rect.cols, rect.rows};
    TRY_ASSIGN(OpenTile tile, folder_->run([&]() -> Result<OpenTile> {
      TRY_ASSIGN(OpenTile taken, take(index));
      cells.reset(within);  // So that this is not put down to the tile.
      taken.held_bytes -= heap_bytes();
      TRY(taken.reader.read({within}, cells));
      taken.held_bytes += heap_bytes();
      return taken;
    }));
    cells.move_to(rect.col, rect.row);
    const std::lock_guard lock(mutex_);
    idle_.push_front(std::move(tile));
    if (idle_.size() > most_idle_tiles) idle_.pop_back();
    return {};
  }

  [[nodiscard]] Result<OpenTile> take(size_t index) const {
    std::unique_lock lock(mutex_);
    if (const auto idle = std::ranges::find(idle_, index, &OpenTile::index); idle != idle_.end()) {
      OpenTile tile = std::move(*idle);
      idle_.erase(idle);
      return tile;
    }
    int64_t idle_bytes = 0;
    idle_.remove_if([&](const OpenTile& tile) {
      return (idle_bytes += std::max<int64_t>(0, tile.held_bytes)) > most_idle_bytes_in_a_sandbox;
    });
    lock.unlock();
    const int64_t bytes_before = heap_bytes();
    const auto& [file, place] = grid_.tiles()[index];
    const std::string name = folder_->name() + file.name;
    TRY_ASSIGN(BandReader reader, BandReader::open(name, folder_->options()));
    // A stranger's server can send other bytes under the same ETag.
    if (rect_of(reader.band()) != Rect{0, 0, place.cols, place.rows}) return changed(name);
    return OpenTile{index, std::move(reader), heap_bytes() - bytes_before};
  }

  [[nodiscard]] int64_t heap_bytes() const {
    if (!folder_->options().is_in_sandbox()) return 0;
    const auto heap = mallinfo2();
    return static_cast<int64_t>(heap.uordblks + heap.hblkhd);
  }

  std::shared_ptr<Snapshot> folder_;
  std::vector<FileVersion> listed_;
  TileGrid grid_;
  mutable std::mutex mutex_;
  mutable std::list<OpenTile> idle_;  // The latest first.
};

}  // namespace

Result<StoredRaster> open_stored_tiles(std::shared_ptr<Snapshot> folder,
                                       const TileHeaders& headers) {
  TRY_ASSIGN(TileGrid grid, TileGrid::place(folder->name(), headers));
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

}  // namespace patchcensus
