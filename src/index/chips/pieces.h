// What the chips of one rectangle come to, before they are patches: pieces, each within one chip,
// the pairs of them that belong together, and the faces between classes.
#pragma once

#include "grid/disjoint_sets.h"
#include "grid/patch_batch.h"
#include "grid/summary.h"
#include "index/chips/chip.h"

namespace patchcensus {

// As in PatchBatch. Healed faces are taken from either piece, so one's sums may wrap around, but
// those of its patch do not.
struct ChipPiece {
  uint32_t first = 0;
  uint32_t cells = 0;
  uint32_t half_faces = 0;
  uint32_t half_upright_faces = 0;
};

struct GroundPiece {
  uint64_t area = 0;
  uint64_t length = 0;
};

// The true sizes of the rows of one strip. Those beyond the map are zeros.
struct StripGround {
  StripGround(const Ground& ground, int64_t row, int64_t end_row);

  std::array<uint64_t, chip_side> area{};
  std::array<uint64_t, chip_side + 1> height_above{};
  std::array<uint64_t, chip_side + 1> width{};  // Of the line above each row.

  [[nodiscard]] uint64_t height(size_t row) const {
    return height_above[row + 1] - height_above[row];
  }
  // These two take every row to be like the first: see Corrections.
  [[nodiscard]] uint64_t rough_length(uint64_t level_faces, uint64_t upright_faces) const {
    return level_faces * width[0] + upright_faces * height_above[1];
  }
  [[nodiscard]] GroundPiece rough_size(const ChipPiece& piece) const {
    return {piece.cells * area[0], 2 * rough_length(piece.half_faces - piece.half_upright_faces,
                                                    piece.half_upright_faces)};
  }
};

// The pieces along one side of a chip. By default it is no-data, and they are piece 0.
struct ChipRim {
  uint64_t starts = 1;  // A bit for each cell that starts a run.
  uint32_t base = 0;
  uint32_t most = 0;
  std::array<uint16_t, chip_side> numbers{};  // From `base`, for each run.

  // A stored number is not trusted to lie within its chip.
  [[nodiscard]] uint32_t piece(size_t run) const {
    return base + std::min<uint32_t>(numbers[run], most);
  }
};
using ChipRims = std::array<ChipRim, 4>;  // By Side.

// Where a chip lies.
struct ChipPlace {
  uint32_t origin = 0;  // Its first cell, as ChipPiece::first counts.
  const StripGround* ground = nullptr;

  [[nodiscard]] uint32_t first_at(uint32_t cell) const {
    return origin + (cell / chip_side << batch_side_bits | cell % chip_side);
  }
};

// Keeps its memory from rectangle to rectangle. The lists may be longer than their counts.
struct Pieces {
  struct Join {
    uint32_t a;
    uint32_t b;
  };
  struct Faces {
    uint32_t level = 0;
    uint32_t upright = 0;
    uint64_t length = 0;
  };

  // Leaves only piece 0, which is no-data and has no cells.
  void reset(size_t class_count, bool is_on_ground);

  // For the worst that one chip can add, so that its loops check nothing.
  void expect_chip(size_t links = 0);

  // Follows the joins, into `patches`.
  void unite();

  // Adds each patch up in its root, and lists the roots. Requires: unite() has been called.
  std::span<const uint32_t> add_up();

  size_t count = 0;
  std::vector<ChipPiece> sums;
  std::vector<uint16_t> class_number;
  std::vector<GroundPiece> ground;  // Only if `on_ground`.
  bool on_ground = false;

  size_t join_count = 0;
  std::vector<Join> joins;

  size_t classes = 0;        // No-data too.
  std::vector<Faces> faces;  // At [a * classes + b], for either order. Nothing where a is b.

  DisjointSets patches;
  std::vector<uint32_t> roots;
};

}  // namespace patchcensus
