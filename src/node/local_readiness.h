// Waits for a local cluster's nodes. A control node is ready when it votes in the ledger and its
// API says so, and a worker when the control nodes hear it.
#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "base/result.h"
#include "node/roster.h"

namespace patchcensus {

enum class Readiness {
  whole_cluster,       // By every control node's account, or it is an error.
  as_far_as_possible,  // The rest of the cluster may be down, so a short wait is enough.
};

// Those control nodes whose processes exist, but whose API gives no answer within two seconds.
[[nodiscard]] std::set<std::string> nodes_out_of_reach(const Roster& roster);

// Fails at once if one of the nodes ends.
[[nodiscard]] Result<> wait_until_ready(const std::filesystem::path& dir,
                                        const std::set<std::string>& names, Readiness readiness);

}  // namespace patchcensus
