// A restored ledger knows nothing of what happened after its backup. An import that it shows as
// pending may since have made a map, and an upload that it shows as open may have become a named
// set of regions. If the import now fails or the upload expires, the ledger calls those folders
// dead.
//
// So before it takes over, it notes in the store which maps and sets are there. The collector
// removes one of them only after a user has deleted it. These functions block.
#pragma once

#include <set>
#include <string>

#include "store/store.h"

namespace patchcensus {

inline constexpr const char* kept_key = "kept";

[[nodiscard]] Result<> keep_present_folders(Store& store);

// Empty if the ledger was never restored.
[[nodiscard]] Result<std::set<std::string>> read_kept_folders(Store& store);

}  // namespace patchcensus
