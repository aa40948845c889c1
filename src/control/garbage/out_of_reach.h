// A collector of version 0.2.0 leaves no notice, and never asks who owns the store. If it was
// paused through a take-over, it may wake at any time and go on emptying a folder. But it touches
// no folder of which its ledger has no record.
//
// So what was in the trash of such a ledger is restored as a copy, under a new id. A result's
// folder must keep the id of its job, so an expired result is not restored. These functions block.
#pragma once

#include "ledger/records.h"
#include "store/store.h"

namespace patchcensus {

// Before a take-over from the ledger of that generation.
[[nodiscard]] Result<> note_if_collector_is_unfenced(Store& store, uint64_t generation);

// The item as it is in its new folder, or nothing if it can stay where it is. A second call goes on
// where the first was broken off. Each copy is compared with its checksum.
[[nodiscard]] Result<std::optional<TrashRecord>> copy_out_of_reach(Store& store, TrashRecord item);

// Problem::conflict if such a ledger had let the result expire, at that revision.
[[nodiscard]] Result<> check_result_is_out_of_reach(KeyValue& ledger, Store& store,
                                                    Revision expired_at);

}  // namespace patchcensus
