// Removes long-ended jobs from the ledger, with their places in the lists and their idempotency
// keys, so that the ledger does not grow for ever.
//
// An index by age would be one more write for every job, and etcd walks all of a range even to
// return one page. But ids are random, so those with the same first digits are a fair sample. Each
// round reads one such slice, and the next round the next.
#pragma once

#include "control/garbage/garbage.h"

namespace patchcensus {

struct LedgerSlice {
  uint64_t round = 0;
  int digits = 3;  // Of the ids. Each one more makes the slice a sixteenth.
};

// Blocks. Returns the digits that will give the next slice a good size.
//
// A job that has a folder in the inventory stays, whatever its age. The folder may be a map in use,
// and otherwise could never be collected once the ledger did not know its job.
[[nodiscard]] Result<int> forget_old_jobs(KeyValue& ledger, const Inventory& inventory,
                                          LedgerSlice slice, Duration job_expiry);

// Blocks. Removes the receipts for changes to names (name_change.h), and the records of deletes
// (freed_names.h), that are older than `expiry`.
[[nodiscard]] Result<> forget_old_receipts(KeyValue& ledger, const Inventory& inventory,
                                           Duration expiry);

// Blocks. Removes the tombstones whose folders are gone, once no late write can bring those back.
[[nodiscard]] Result<> forget_old_tombstones(KeyValue& ledger, const Inventory& inventory);

}  // namespace patchcensus
