// Whether the store has every object of a map, a set of regions or a result. Something that is
// missing is Problem::damaged. These functions block.
#pragma once

#include "ledger/records.h"
#include "packed/manifest.h"
#include "store/store.h"

namespace patchcensus {

[[nodiscard]] Result<Manifest> read_whole_map(Store& store, const std::string& folder);

[[nodiscard]] Result<> check_whole(Store& store, const TrashRecord& item);

}  // namespace patchcensus
