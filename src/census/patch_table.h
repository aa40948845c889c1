// The table of every patch, as CSV.
#pragma once

#include <span>
#include <string>

#include "grid/cell_size.h"

namespace patchcensus {

// How a table shows its patches.
struct TableForm {
  CellSize cell;
  bool cores = false;    // Whether it has columns for core areas.
  int64_t map_cols = 0;  // Zero unless it has a column of ids, for a labelled map.
  bool regions = false;  // Whether a last column names the region.
};

[[nodiscard]] std::string patch_csv_header(const TableForm& form);

// Hectares and metres are empty where the map cannot be measured.
void append_patch_csv(std::span<const Patch> patches, const TableForm& form, std::string& csv,
                      const std::string& region = "");

}  // namespace patchcensus
