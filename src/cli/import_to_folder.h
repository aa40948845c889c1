#pragma once

#include <string>

#include "grid/source.h"

namespace patchcensus {

// What `import --to` and `synth --to` do. The folder must be new, empty, or left by an import
// that was killed. An error or an interrupt leaves nothing behind.
[[nodiscard]] Result<> import_to_folder(const CellSource& source, const std::string& folder,
                                        int threads, bool for_regions);

// The help of the option `--for-regions`.
inline constexpr const char* for_regions_help =
    "With --to: a larger index, which makes districts, grids and windows faster";

}  // namespace patchcensus
