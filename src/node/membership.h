// The way back into a running ledger for a node that cannot simply carry on.
#pragma once

#include <stop_token>
#include <vector>

#include "ledger/witness.h"
#include "node/config.h"

namespace patchcensus {

// Has a quorum of the others drop this node's member and add a learner in its place, and only then
// sets the node's data aside. Returns the members, for etcd_joining_command. Fails while the others
// hold different data, or are of another generation than the one given. Problem::denied if they
// still hear from the member that would be dropped.
//
// The others need for that exactly the votes that they needed while this node was away, and a
// learner counts for nothing, so a second fault midway costs no more than it would have anyway.
// It may be broken off at any step, and begun again.
// Requires: this node's etcd does not run.
[[nodiscard]] Result<std::vector<Member>> rejoin_as_learner(const Config& config, size_t node,
                                                            uint64_t generation);

// Whether another member is receiving messages from this node's.
[[nodiscard]] bool is_heard_by_others(const Config& config, size_t node);

// Once the new member votes.
[[nodiscard]] Result<> remove_former_data(const Config& config);

// Whether one of this release or of an older one answers at that node's address.
[[nodiscard]] bool member_runs(const Config& config, size_t node);

// Problem::conflict if a member answers at this node's own address. Rejoining would throw it out.
// These two require that this node's etcd does not run.
[[nodiscard]] Result<> check_no_twin_runs(const Config& config, size_t node);
[[nodiscard]] Result<> check_ports_are_free(const Config& config, size_t node);

// Tries it on an empty folder. If it does not, a failure of etcd is no evidence against the data.
[[nodiscard]] bool etcd_runs_without_data(const Config& config, size_t node,
                                          const std::stop_token& stop);

// The name of another control node whose member runs, if there is one.
[[nodiscard]] std::optional<std::string> other_running_member(const Config& config, size_t node);

// Whether that control node answers, even while its member is stopped.
[[nodiscard]] bool node_runs(const ControlAddress& node);

}  // namespace patchcensus
