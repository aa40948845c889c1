// The pieces of patches in a tile that has just been labeled, and their runs. Pieces are numbered
// class by class, and within a class by ascending first cell.
#pragma once

#include "grid/summary.h"
#include "label/scan.h"
#include "metrics/measure.h"

namespace patchcensus {

// Keeps its memory from tile to tile.
class TilePieces {
 public:
  struct Class {
    Code code = 0;
    uint32_t begin = 0;  // The numbers of its pieces.
    uint32_t end = 0;
  };

  // Requires: `scan` stays as it is while this is used.
  void list(const Palette& palette, const Rect& tile, const Scan& scan);

  // Gives the open pieces the names of their whole patches. `rim` has an item for each of `open`.
  void name_open_pieces(std::span<const Patch> open, std::span<const PatchFacts> rim);

  // One of these must come before runs_of(), which may then be asked only about the wanted pieces.
  void sort_all_runs();
  void sort_runs_of(std::span<const Patch> wanted);

  [[nodiscard]] const Rect& tile() const { return tile_; }
  [[nodiscard]] size_t size() const { return no_piece_; }
  [[nodiscard]] const std::vector<Class>& classes() const { return classes_; }
  [[nodiscard]] size_t class_of(uint32_t piece) const { return pieces_[piece].class_number; }

  // The name of its patch.
  [[nodiscard]] Place patch_of(uint32_t piece) const { return names_[piece]; }

  // The pieces of one patch form a ring, which ascends to the last and then returns to the first.
  [[nodiscard]] uint32_t next_of_patch(uint32_t piece) const { return pieces_[piece].next; }

  // `first` is the piece's first cell.
  [[nodiscard]] Rect box_of(uint32_t piece, Place first) const {
    const Piece& own = pieces_[piece];
    return {tile_.col + own.col, row_of(first), own.end_col - own.col,
            tile_.row + own.last_row + 1 - row_of(first)};
  }

  // A piece's runs are in row-major order.
  [[nodiscard]] std::span<const CellRun> runs_of(uint32_t piece) const {
    return runs_of({.begin = piece, .end = piece + 1});
  }
  [[nodiscard]] std::span<const CellRun> runs_of(const Class& all) const {
    return {runs_.data() + starts_[all.begin], runs_.data() + starts_[all.end]};
  }

  [[nodiscard]] size_t count_runs(const Class& all) const {
    size_t count = 0;
    for (uint32_t piece = all.begin; piece < all.end; ++piece) count += pieces_[piece].runs;
    return count;
  }

  // Requires: the cell holds data.
  [[nodiscard]] uint32_t piece_at(Place cell) const {
    return piece_of_label_[scan_->run_label[scan_->run_at(cell, tile_)]];
  }

  // The closed piece that starts at this cell. It is quick for one that comes soon after `earlier`.
  [[nodiscard]] uint32_t piece_after(uint32_t earlier, Place first) const {
    for (uint32_t piece = earlier + 1; piece < std::min(earlier + 32, no_piece_); ++piece) {
      if (names_[piece] == first) return piece;
    }
    return piece_at(first);
  }

  // Calls visit(run, its piece) for each run that holds data, in row-major order.
  [[gnu::always_inline]] void for_each_run(auto visit) const {
    const auto [left, top] = std::pair<int32_t, int32_t>(tile_.col, tile_.row);
    for_each_run_in_tile(
        [&, left = left, top = top, none = no_piece_](CellRun run, uint32_t piece) {
          if (piece != none)
            visit(CellRun{top + run.row, left + run.col, left + run.end_col}, piece);
        });
  }

 private:
  struct Piece {
    uint16_t col = UINT16_MAX;  // These three are counted from the tile's corner.
    uint16_t end_col = 0;
    uint16_t last_row = 0;
    uint16_t class_number = 0;
    uint32_t runs = 0;
    uint32_t next = 0;
  };

  void make_room_for_runs();

  // With no-data, and counted from the tile's corner.
  [[gnu::always_inline]] void for_each_run_in_tile(auto visit) const {
    const uint16_t* const cols = scan_->run_col.data();
    const uint32_t* const labels = scan_->run_label.data();
    const uint32_t* const pieces = piece_of_label_.data();
    for (int32_t y = 0; y < tile_.rows; ++y) {
      const size_t last = scan_->first_run[y + 1] - 1;
      for (size_t run = scan_->first_run[y]; run < last; ++run) {
        visit(CellRun{y, cols[run], cols[run + 1]}, pieces[labels[run]]);
      }
      visit(CellRun{y, cols[last], static_cast<int32_t>(tile_.cols)}, pieces[labels[last]]);
    }
  }

  const Scan* scan_ = nullptr;
  Rect tile_;
  uint32_t no_piece_ = 0;  // The number after the last piece's. It stands for all no-data.
  std::vector<Class> classes_;
  std::vector<uint32_t> piece_of_label_;
  std::vector<Piece> pieces_;
  std::vector<Place> names_;
  std::vector<uint32_t> starts_;  // Of each piece's runs, and one past the last.
  std::vector<CellRun> runs_;
};

}  // namespace patchcensus
