// Evens out the bytes of a series' first copies (journal/small-caches.md).
//
// Shards have equal areas, so one with cities may weigh as much as five others. Each shard begins
// with the member that keepers_rank (pools.h) puts first. Then the fullest worker hands one shard
// after another to a member of the same pool. Every worker works this out from the same facts.
// While they differ, a shard has two first copies or none, which costs only time.
#pragma once

#include <map>

#include "cluster/messages.h"

namespace patchcensus {

// The name of the keeper, by Part::shard. Each shard's `cost` is its bytes, and `members` are those
// of all pools. A shard of an empty pool has no keeper.
[[nodiscard]] std::map<uint32_t, std::string> choose_keepers(std::span<const Part> shards,
                                                             std::span<const Partner> members,
                                                             uint32_t pools);

}  // namespace patchcensus
