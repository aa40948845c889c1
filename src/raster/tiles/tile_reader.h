// Puts cells together from tiles whose places are known: those of a folder, or of a list in a VRT.
//
// A tile is opened when its cells are needed. Where no tile lies, the cells are no-data.
#pragma once

#include <functional>
#include <list>
#include <mutex>

#include "raster/band_reader.h"
#include "raster/tiles/tile_grid.h"

namespace patchcensus {

struct TilePlace {
  Rect rect;              // The part of the map that it fills.
  int64_t first_col = 0;  // Where its own first cell lies, even if that is not shown.
  int64_t first_row = 0;

  [[nodiscard]] Rect in_tile(const Rect& part) const {
    return {part.col - first_col, part.row - first_row, part.cols, part.rows};
  }
};

// Many threads may use it at once.
class TileReader {
 public:
  // It is called inside Snapshot::run, with an index into the places.
  using Open = std::function<Result<BandReader>(size_t index)>;

  // The error for a cell in which that tile and a lower one have different classes.
  using Conflict = std::function<Error(size_t index, const Rect& cell)>;

  // `places` run from the lowest tile to the uppermost. Without `conflict`, they may differ.
  TileReader(Snapshot& files, std::vector<TilePlace> places, Open open, const ReadChecks& checks,
             Conflict conflict = {});

  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const;
  [[nodiscard]] bool is_gap(const Rect& rect) const { return index_.touching(rect).empty(); }

 private:
  struct OpenTile {
    size_t index = 0;
    BandReader reader;
    int64_t held_bytes = 0;  // Zero outside a sandbox.
  };

  [[nodiscard]] Result<> join(const std::vector<size_t>& tiles, const Rect& rect, bool has_gaps,
                              Cells& cells) const;
  [[nodiscard]] Result<ByteSet> read_tile(size_t index, const Rect& rect, Cells& cells) const;
  [[nodiscard]] Result<OpenTile> take(size_t index) const;
  [[nodiscard]] int64_t heap_bytes() const;

  Snapshot& files_;
  std::vector<TilePlace> places_;
  TileIndex index_;
  Open open_;
  const ReadChecks& checks_;
  Conflict conflict_;
  mutable std::mutex mutex_;
  mutable std::list<OpenTile> idle_;  // The latest first.
};

}  // namespace patchcensus
