// Finds the whole patch at a cell, from as few tiles as it can.
//
//     +---FF--------+     The patch tree knows the whole patches on the rim of each pack. A cell's
//     |   |F |      |     tile is labeled, and its piece is followed from tile to tile, towards
//     |   |Fx|      |     the nearest rim. That ends where it meets a piece whose whole patch is
//     |             |     known, or when it has all of the patch.
#pragma once

#include <unordered_map>

#include "analyses/whole/patch_tree.h"

namespace patchcensus {

// For one thread, which may be in the middle of reading or labeling other cells.
class PatchFinder {
 public:
  // As for the tree.
  PatchFinder(const Inputs& inputs, std::string name, std::shared_ptr<PatchTree::Top> shared)
      : tree_(inputs, std::move(name), std::move(shared)), frame_(tree_.inputs().frame()) {}

  [[nodiscard]] PatchTree& tree() { return tree_; }

  // Its code is no_data if there is none. Requires: the cell lies in the window.
  [[nodiscard]] Result<Patch> patch_at(int64_t col, int64_t row);

 private:
  enum class State : uint8_t { piece, followed, whole };
  struct Tile {
    Summary pieces;  // All of them, as find_patches gives them. Each may become its whole patch.
    std::vector<State> states;
    std::vector<uint32_t> first_run;
    std::vector<uint16_t> run_col;
    std::vector<uint32_t> run_piece;

    [[nodiscard]] uint32_t piece_at(int64_t col, int64_t row) const;
  };
  struct Search;

  Result<Tile*> tile_with(int64_t col, int64_t row);
  void add_piece(Tile& tile, uint32_t piece, Search& search) const;
  Result<> cross(const Tile& tile, uint32_t piece, Side side, Search& search);
  void remember(const Search& search);

  PatchTree tree_;
  Frame frame_;
  Cells cells_;
  Labeler labeler_;
  std::unordered_multimap<Place, Tile> tiles_;  // A leaf of the tree may cut a tile in two.
  Tile* last_ = nullptr;
  uint64_t held_bytes_ = 0;

  // What long searches have found outlasts the tiles, since one search may need more tiles than are
  // kept. By each piece's first cell, its place in `found_`.
  std::unordered_map<Place, uint32_t> found_for_piece_;
  std::vector<Patch> found_;
};

}  // namespace patchcensus
