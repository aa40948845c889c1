// Keeps the control nodes of different releases apart, so that no code need serve both at once.
//
// The ledger's members, and the control nodes on the brokers, know each other only by secrets that
// are derived from their shared key and from the release. To a node of another release they are
// therefore as if cut off by the network, which the cluster is built to survive.
// journal/upgrades.md has the other designs.
#pragma once

#include <optional>
#include <string>

#include "ledger/witness.h"
#include "node/config.h"

namespace patchcensus {

// Such as "0.3.0-45": the version and the format.
[[nodiscard]] std::string this_release();

// A secret that only this cluster's control nodes of that release have, in hexadecimal.
[[nodiscard]] std::string secret_of_release(const Config& config, std::string_view purpose,
                                            const std::string& release = this_release());

// Whether a member of an earlier release runs at that node's address. Up to 0.3.0, they use the
// cluster's own certificate. Requires: write_tls_files has succeeded.
[[nodiscard]] bool runs_older_release(
    const Config& config, size_t node,
    std::chrono::milliseconds timeout = EtcdGateway::usual_timeout);

// Problem::conflict, with the steps of an upgrade, if a control node is seen to run such a release.
[[nodiscard]] Result<> check_no_older_release_runs(const Config& config,
                                                   std::chrono::milliseconds timeout);

// What lets a command into a ledger that another release runs, if one does. The store tells which
// release that is. Requires: write_tls_files has succeeded.
[[nodiscard]] std::optional<TlsFiles> tls_of_other_running_release(const Config& config);

// Before a take-over. A former ledger of this release stops by itself, and leaves a notice of each
// removal. Of one of another release we assume neither, and we may not know its addresses. So this
// watches the store for a minute, and fails at any sign of life. Requires: `witness` is fresh.
[[nodiscard]] Result<> wait_for_another_release_to_end(Witness& witness);

}  // namespace patchcensus
