#include "raster/tiles/tile_set.h"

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

struct OpenTile {
  size_t index = 0;
  RasterFile file;
  BandReader reader;  // Points to `file`.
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
  TileSet(std::string folder, RasterOptions options, TileGrid grid)
      : folder_(std::move(folder)), options_(std::move(options)), grid_(std::move(grid)) {}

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
    std::vector<TileFile> files;
    for (const PlacedTile& tile : grid_.tiles()) files.push_back(tile.file);
    return check_listing(folder_, options_, std::move(files));
  }

 private:
  // A reader that has failed is dropped: it may have cached zeros for what it could not read.
  [[nodiscard]] Result<> read_tile(size_t index, const Rect& rect, Cells& cells) const {
    const Rect& place = grid_.tiles()[index].rect;
    TRY_ASSIGN(auto tile, take(index));
    TRY(tile->reader.read({{rect.col - place.col, rect.row - place.row, rect.cols, rect.rows}},
                          cells));
    cells.move_to(rect.col, rect.row);
    const std::lock_guard lock(mutex_);
    idle_.push_front(std::move(tile));
    if (idle_.size() > most_idle_tiles) idle_.pop_back();
    return {};
  }

  [[nodiscard]] Result<std::unique_ptr<OpenTile>> take(size_t index) const {
    std::unique_lock lock(mutex_);
    const auto idle = std::ranges::find(idle_, index, [](const auto& tile) { return tile->index; });
    if (idle == idle_.end()) {
      lock.unlock();
      return open(index);
    }
    auto tile = std::move(*idle);
    idle_.erase(idle);
    return tile;
  }

  [[nodiscard]] Result<std::unique_ptr<OpenTile>> open(size_t index) const {
    const auto& [file, place] = grid_.tiles()[index];
    auto tile = std::make_unique<OpenTile>();
    tile->index = index;
    TRY_ASSIGN(tile->file, RasterFile::locate(folder_ + file.name, options_));
    TRY_ASSIGN(tile->reader, BandReader::open(tile->file, options_));
    if (rect_of(tile->reader.band()) == Rect{0, 0, place.cols, place.rows}) return tile;
    return fail(Problem::bad_input,
                "The tile {} changed while it was being read; try again when nothing writes there.",
                tile->file.name());
  }

  std::string folder_;
  RasterOptions options_;
  TileGrid grid_;
  mutable std::mutex mutex_;
  mutable std::list<std::unique_ptr<OpenTile>> idle_;  // The latest first.
};

}  // namespace

Result<std::unique_ptr<CellSource>> open_tile_set(const std::string& folder,
                                                  const TileHeaders& headers,
                                                  const RasterOptions& options) {
  TRY_ASSIGN(TileGrid grid, TileGrid::place(folder, headers));
  return std::make_unique<TileSet>(folder, options, std::move(grid));
}

}  // namespace patchcensus
