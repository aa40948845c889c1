// The table of every patch, as CSV.
#pragma once

#include <span>
#include <string>

#include "grid/cell_size.h"

namespace patchcensus {

[[nodiscard]] std::string patch_csv_header(const TableForm& form);

// Hectares and metres are empty where the map cannot be measured.
void append_patch_csv(std::span<const Patch> patches, const TableForm& form, std::string& csv,
                      const std::string& region = "");

}  // namespace patchcensus
