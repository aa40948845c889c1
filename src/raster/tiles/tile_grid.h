// Lays a folder's tiles on one grid, or names those that do not fit.
//
//     +---+---+ . . +---+     The map is the smallest rectangle round all the tiles.
//     | a | b |     | c |     They may differ in size, and overlap.
//     +---+-+-+-+ . +---+     The gaps between them are no-data.
//     . . . | d | . . . .
//     . . . +---+ . . . .
#pragma once

#include <memory>

#include "raster/tiles/tile_headers.h"

namespace patchcensus {

struct PlacedTile {
  FileVersion file;
  Rect rect;
};

// In cells. Files round their corners and cell sizes, so a tile may lie this far off the grid of
// another one at that distance.
[[nodiscard]] double grid_tolerance_at(double distance_cells);

class TileIndex {
 public:
  explicit TileIndex(const std::vector<Rect>& tiles);

  // Indexes into those tiles, ascending. The time grows with the logarithm of their number.
  [[nodiscard]] std::vector<size_t> touching(const Rect& rect) const;

 private:
  struct Tree;
  std::shared_ptr<const Tree> tree_;
};

class TileGrid {
 public:
  // `folder` is only for messages.
  [[nodiscard]] static Result<TileGrid> place(const std::string& folder, const TileHeaders& headers,
                                              const DeclaredGrid& declared = {});

  [[nodiscard]] const MapInfo& info() const { return info_; }
  [[nodiscard]] bool is_transposed() const { return is_transposed_; }
  [[nodiscard]] Shape chunk_shape() const { return chunk_; }
  [[nodiscard]] const std::vector<PlacedTile>& tiles() const { return tiles_; }

  // Indexes into tiles().
  [[nodiscard]] std::vector<size_t> touching(const Rect& rect) const {
    return index_.touching(rect);
  }

 private:
  MapInfo info_;
  bool is_transposed_ = false;
  Shape chunk_;
  std::vector<PlacedTile> tiles_;
  TileIndex index_{std::vector<Rect>()};
};

// The tiles in sets that each have one format and lie on one grid, by the name of their first tile.
[[nodiscard]] Result<std::vector<TileHeaders>> split_by_grid(const TileHeaders& headers);

}  // namespace patchcensus
