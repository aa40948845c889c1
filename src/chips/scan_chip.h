// From a chip's cells to its pieces. It works as label/scan.h does, but a row of 64 cells has only
// a few runs, so here each step is one loop over all the rows.
#pragma once

#include "chips/pieces.h"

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

  ChipMask starts{};                                // Of runs.
  std::array<uint16_t, chip_side + 1> first_run{};  // For each row, and one past the last.
  std::array<uint16_t, room> run_cell{};            // For each run, and one past the last.
  std::array<uint16_t, room> run_label{};           // Its piece, from the chip's first.

  // Below the first row, where a run starts or one above does; and the end of the chip.
  size_t cut_count = 0;
  std::array<uint16_t, room> cuts{};

  struct Contact {
    uint16_t run_above;
    uint16_t faces;
  };
  std::array<Contact, room> contacts{};  // For each run.

  [[nodiscard]] size_t run_count() const { return first_run.back(); }
};

// Sets the cells, and those outside `mask` to no-data. False if the chip is malformed.
[[nodiscard]] bool unpack_chip(const Chip& chip, const ClassNumbers& numbers, const ChipMask& mask,
                               ChipScan& scan);

// Adds to `pieces` what the cells hold. Requires: they are class numbers of `pieces`.
void scan_chip(ChipScan& scan, const ChipPlace& place, Connectivity rule, Pieces& pieces,
               ChipRims& rims);

}  // namespace patchcensus
