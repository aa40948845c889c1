#pragma once

#include <string>

#include "grid/source.h"

namespace patchcensus {

// What `import --to` and `synth --to` do. The folder must be new, empty, or left by an import
// that was killed. An error or an interrupt leaves nothing behind.
[[nodiscard]] Result<> import_to_folder(const CellSource& source, const std::string& folder,
                                        int threads, bool for_regions);

// A copy that reads fast, for a source that an import needs many times. While it lives, it is a
// hidden folder beside that one.
[[nodiscard]] Result<std::shared_ptr<const CellSource>> copy_beside(const std::string& folder,
                                                                    const CellSource& source,
                                                                    int threads);

// The help of the option `--for-regions`.
inline constexpr const char* for_regions_help =
    "With --to: a larger index, which makes districts, grids and windows faster";

}  // namespace patchcensus
