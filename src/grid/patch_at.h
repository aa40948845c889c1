#pragma once

#include <functional>

#include "grid/patch.h"

namespace patchcensus {

// The whole patch that has a cell.
using PatchAt = std::function<Result<Patch>(Place cell)>;

// Lends one to `use`. Many threads may call it at once, even in the middle of reading or labeling.
using WithPatches = std::function<Result<>(const std::function<Result<>(const PatchAt&)>& use)>;

}  // namespace patchcensus
