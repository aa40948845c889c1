// A folder that was collected looks just like one that a faulty copy of the store lacks. So before
// a collector empties one that a backup may name, it leaves a note outside the folder, for any
// ledger that is restored from such a backup.
//
//     ledger/collected/<day on the ledger's clock>/<2 digits of the folder's hash>/<the other 14>
//
// These functions block.
#pragma once

#include "control/settings.h"
#include "store/store.h"

namespace patchcensus {

// Also removes some notes that are older than any backup that can still be whole.
[[nodiscard]] Result<> note_removal(Store& store, const std::string& folder, uint64_t clock_ms,
                                    const ControlSettings& settings);

[[nodiscard]] Result<bool> is_noted_as_removed(Store& store, const std::string& folder);

}  // namespace patchcensus
