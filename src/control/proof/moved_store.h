// A copy that was broken off can have every stamp, and still lack much of the data. So a store that
// is not the very one that the ledger has recorded is first compared with the ledger.
//
// That is not done at every start. It takes long, and one lost object would stop a whole cluster.
#pragma once

#include "ledger/key_value.h"
#include "store/store.h"

namespace patchcensus {

// Problem::conflict if the store lacks an object of a map or a set of regions, also in the trash,
// or the folder of a result. It blocks.
[[nodiscard]] Result<> check_copy_is_complete(KeyValue& ledger, Store& store);

}  // namespace patchcensus
