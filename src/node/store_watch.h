// Keeps reading the store's identity on a thread of its own, so that a node learns of a lost mount
// before a job does, and learns when the store is back.
#pragma once

#include <functional>
#include <thread>

#include "node/config.h"
#include "store/cluster_store.h"
#include "store/disk_cache.h"

namespace patchcensus {

// After the first check, and whenever the store's refusal() changes, it logs that, notes it in the
// node's folder and calls `on_change`. Destroying the thread ends the watch. Both functions
// are called on that thread.
[[nodiscard]] std::jthread watch_store(const std::shared_ptr<ClusterStore>& store,
                                       const Config& config,
                                       const std::function<void(bool is_ours)>& on_change = {},
                                       const std::function<bool()>& has_tasks = {});

// Why the node that runs in this folder takes no work. Empty if it does, or if none runs.
[[nodiscard]] std::string read_refusal(const std::filesystem::path& node_dir);

// Gives the configured store to the configured cluster.
[[nodiscard]] Result<> claim_store_of(const Config& config);

// For a new cluster whose files could not be written. Its claim would keep the next try out.
void withdraw_claim_of(const Config& config);

// Fails if something other than the cluster's store is in its place, but not if there is no answer.
[[nodiscard]] Result<> check_store_of(const Config& config);

}  // namespace patchcensus
