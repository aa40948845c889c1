// From a chip's cells to its pieces. It works as label/scan.h does, but a row of 64 cells has only
// a few runs, so here each step is one loop over all the rows.
#pragma once

#include "index/chips/pieces.h"

namespace patchcensus {

// Class numbers, from the stored ones to the job's.
using ClassNumbers = std::array<uint8_t, 256>;

// A bit for each cell of each row.
using ChipMask = std::array<uint64_t, chip_side>;

// Working memory and result in one. A cell is known by its row * 64 + column.
struct ChipScan {
  static constexpr size_t room = chip_cells + 2 * chip_side;  // For vector code to overrun.

  [[nodiscard]] uint8_t* cells() { return padded_cells.data() + chip_side; }
  [[nodiscard]] const uint8_t* cells() const { return padded_cells.data() + chip_side; }

  alignas(64) std::array<uint8_t, room + chip_side> padded_cells{};

  ChipMask starts{};  // Of runs.
  ChipMask alike{};   // The cells that are of the same class as the one above.
  std::array<uint16_t, chip_side + 1> first_run{};  // For each row, and one past the last.
  std::array<uint16_t, room> run_cell{};            // For each run, and one past the last.
  std::array<uint16_t, room> run_label{};           // Its piece, from the chip's first.
  std::array<uint16_t, room> label_cell{};
  std::array<uint64_t, room> label_sums{};  // Runs << 32 | faces in contact << 16 | cells.

  // These are inlined so that they take on the instruction set of their caller.
  [[nodiscard]] size_t run_count() const { return first_run.back(); }
  [[nodiscard, gnu::always_inline]] size_t run_at(size_t cell) const {
    const size_t y = cell / chip_side;
    return first_run[y] + std::popcount(starts[y] << (~cell % chip_side)) - 1;
  }
  // A bit for each cell of this run, from its first, that has its own class above it.
  [[nodiscard, gnu::always_inline]] uint64_t contacts_of(size_t cell, size_t length) const {
    return alike[cell / chip_side] >> cell % chip_side & ~uint64_t{0} >> (chip_side - length);
  }
  // Up to where a run starts, in this row or the one above. Requires: there is a row above.
  [[nodiscard, gnu::always_inline]] uint32_t segment_length(size_t cell) const {
    const size_t y = cell / chip_side;
    const uint64_t ends = (starts[y] | starts[y - 1]) >> 1 | uint64_t{1} << (chip_side - 1);
    return std::countr_zero(ends >> cell % chip_side) + 1;
  }
};

// Sets the cells, and those outside `mask` to no-data. False if the chip is malformed.
[[nodiscard]] bool unpack_chip(const Chip& chip, const ClassNumbers& numbers, const ChipMask& mask,
                               ChipScan& scan);

// Adds to `pieces` what the cells hold. Requires: they are class numbers of `pieces`.
void scan_chip(ChipScan& scan, const ChipPlace& place, Connectivity rule, Pieces& pieces,
               ChipRims& rims);

}  // namespace patchcensus
