// A control node whose ledger was restored, and has not taken over the store.
//
// The store may still belong to a cluster that is running, so this node changes nothing. It answers
// the API's reads from an etcd of its own, on ports that no other node knows. It has no broker and
// no workers, and it neither runs jobs nor collects garbage.
//
// Unless it is a rehearsal, it has a real node's address. So it answers nothing once the cluster
// has gone on without it, since the cluster's clients would take its old records for the truth.
#pragma once

#include "node/config.h"
#include "node/node_state.h"

namespace patchcensus {

// Returns after SIGTERM or SIGINT. Requires: has_restored_ledger(config).
[[nodiscard]] Result<> run_restored_node(const Config& config, size_t node, NodeState& state,
                                         bool is_rehearsal);

}  // namespace patchcensus
