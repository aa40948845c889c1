// Whether the store has every object of a map, a set of regions or a result. Something that is
// missing is Problem::damaged. These functions block.
#pragma once

#include "control/result_file.h"
#include "ledger/records.h"
#include "packed/manifest.h"
#include "store/store.h"

namespace patchcensus {

[[nodiscard]] Result<Manifest> read_whole_map(Store& store, const std::string& folder);

[[nodiscard]] Result<> check_whole(Store& store, const TrashRecord& item);

// A result's head, and the parts that it names.
[[nodiscard]] Result<> check_whole(Store& store, const std::string& folder,
                                   const std::vector<StoredOutput>& outputs,
                                   const RegionEntries& entries);

}  // namespace patchcensus
