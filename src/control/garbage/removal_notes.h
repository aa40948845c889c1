// A folder that was collected looks just like one that a faulty copy of the store lacks. So before
// a collector empties an item of the trash, it leaves a note outside the folder, for any ledger
// that is restored from an earlier backup (hold.h).
//
//     ledger/collected/<day on the ledger's clock>/<the item's id>
//
// These functions block.
#pragma once

#include <set>

#include "control/settings.h"
#include "store/store.h"

namespace patchcensus {

// Also removes some notes that are older than any backup that can still be whole.
[[nodiscard]] Result<> note_removal(Store& store, const std::string& id, uint64_t clock_ms,
                                    const ControlSettings& settings);

[[nodiscard]] Result<std::set<std::string>> ids_noted_as_removed(Store& store);

}  // namespace patchcensus
