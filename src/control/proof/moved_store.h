// A copy that was broken off can have every stamp, and still lack much of the data. So a store that
// is not the very one that the ledger has recorded is first compared with the ledger.
//
// That is not done at every start. It takes long, and one lost object would stop a whole cluster.
#pragma once

#include "ledger/key_value.h"
#include "store/cluster_store.h"

namespace patchcensus {

// Version 0.2.0 recorded no store. But one that is younger than a record of the ledger is a copy.
// If a clock is wrong, a store may be compared without need. It blocks.
[[nodiscard]] Result<bool> was_ever_moved(KeyValue& ledger, ClusterStore& store);

// Problem::conflict if the store lacks an object of a map, a set of regions or a result, also in
// the trash, or of what a pending job needs. `last_checked` is empty at first, and lets the next
// call for the same store go on where this one failed. It blocks.
[[nodiscard]] Result<> check_copy_is_complete(KeyValue& ledger, Store& store, bool is_upgrade,
                                              std::string& last_checked);

}  // namespace patchcensus
