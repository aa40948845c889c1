// The one pass over a tile's cells. It finds the runs of all classes at once and gives each a
// provisional label, in the manner of Light Speed Labeling (Lacassagne and Zavidovique).
//
// A run inherits a label from the row above through its first contact (label/segments-inl.h), and
// only its further contacts cost a union. No step branches on the cells, as a mispredicted branch
// costs more than a whole run.
#pragma once

#include <cstdint>
#include <vector>

#include "grid/cells.h"
#include "grid/disjoint_sets.h"
#include "grid/ground.h"
#include "grid/patch.h"

namespace patchcensus {

// Keeps a row and a column within 12 bits each, and a label's sums within 32.
inline constexpr int64_t max_tile_side = 4096;

struct LabelSums {
  static constexpr uint64_t one_run = uint64_t{1} << 32;

  uint32_t byte_and_first = 0;  // Byte << 24 | row << 12 | column, within the tile.
  uint32_t contact_faces = 0;   // Faces shared with the same class in the row above.
  uint64_t runs_and_cells = 0;  // One addition counts both.

  [[nodiscard]] uint8_t byte() const { return byte_and_first >> 24; }
  [[nodiscard]] uint32_t first() const { return byte_and_first & 0xffffff; }
  [[nodiscard]] uint32_t runs() const { return static_cast<uint32_t>(runs_and_cells / one_run); }
  [[nodiscard]] uint32_t cells() const { return static_cast<uint32_t>(runs_and_cells % one_run); }

  // A run has two upright faces, and two level ones for each cell, less those in contact.
  [[nodiscard]] uint32_t half_faces() const { return runs() + cells() - contact_faces; }
};

// In GroundUnits.
struct TrueSize {
  uint64_t area = 0;
  uint64_t length = 0;
};
static_assert(max_tile_side * max_tile_side <= most_narrow_cells);

// Working memory and result in one, so that tile after tile allocates nothing.
struct Scan {
  std::vector<uint32_t> first_run;  // For each row, and one past the last.
  std::vector<uint16_t> run_col;    // These two may be longer than the runs.
  std::vector<uint32_t> run_label;

  uint32_t labels = 0;  // Numbered in the row-major order of their first cells.
  std::vector<LabelSums> sums;
  DisjointSets patches;  // Of labels.

  // Faces between the bytes a and b, at [a * 256 + b]. A scan adds to them, so whoever reads an
  // entry sets it back to zero. That is cheaper than clearing both tables for each tile.
  std::vector<uint32_t> upright_faces = std::vector<uint32_t>(256 * 256);
  std::vector<uint32_t> level_faces = std::vector<uint32_t>(256 * 256);

  // Only a scan with a Ground fills these. The lengths are of both kinds of faces together, and are
  // laid out and set back as those are.
  std::vector<TrueSize> true_sizes;  // Of labels.
  std::vector<uint64_t> true_lengths;

  struct RowSizes {
    uint64_t area;
    uint64_t height;
    uint64_t width_above;
    uint64_t both_widths;
  };
  std::vector<RowSizes> row_sizes;  // Of one cell.

  struct Join {
    uint32_t a;
    uint32_t b;
  };
  std::vector<Join> joins;

  // The run that holds this cell of the tile. Unlike std::upper_bound, it mispredicts no branch.
  [[nodiscard]] uint32_t run_at(Place cell, const Rect& tile) const {
    const int64_t y = row_of(cell) - tile.row;
    uint32_t run = first_run[y];
    for (uint32_t left = first_run[y + 1] - run; left > 1; left -= left / 2) {
      run += left / 2 & (0 - uint32_t{run_col[run + left / 2] <= col_of(cell) - tile.col});
    }
    return run;
  }
};

// Treats each byte as a class of its own, no-data too. Requires: `tile` lies within `cells`.
void scan_tile(const Cells& cells, const Rect& tile, Connectivity rule, Scan& scan,
               const Ground* ground = nullptr);

}  // namespace patchcensus
