// Transactions and their answers, as the JSON of etcd's gateway. Values are sealed on the way in,
// and their seals are checked on the way out (sealed_value.h).
#pragma once

#include "base/json.h"
#include "ledger/key_value.h"

namespace patchcensus {

// With `as_of`, the reads see that revision instead of the newest. With `unordered`, the member
// answers without making sure that it is up to date.
[[nodiscard]] Json request_for(const Transaction& transaction, Revision as_of = absent,
                               bool unordered = false);

// Problem::damaged if an entry does not match its seal.
[[nodiscard]] Result<Answer> answer_in(const Json& response, const Transaction& transaction);

}  // namespace patchcensus
