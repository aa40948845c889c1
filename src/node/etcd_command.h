// Where a control node's etcd member lives, and how it is started.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "ledger/etcd_gateway.h"
#include "node/config.h"
#include "node/process.h"

namespace patchcensus {

// The place of config.name among the control nodes.
[[nodiscard]] Result<size_t> control_node_number(const Config& config);

[[nodiscard]] std::filesystem::path ledger_dir(const Config& config);
[[nodiscard]] std::string peer_url(const ControlAddress& address);

// One for each control node, in order.
[[nodiscard]] std::vector<EtcdGateway> ledger_members(const Config& config);
[[nodiscard]] std::vector<EtcdGateway> ledger_members(const Config& config, const TlsFiles& tls);

// Carries on from the node's data, or without any takes part in founding the cluster's ledger.
[[nodiscard]] Command etcd_command(const Config& config, size_t node);

// For a node without data that has just been added to `members`.
[[nodiscard]] Command etcd_joining_command(const Config& config, size_t node,
                                           const std::vector<Member>& members);

// Drops every other member from the node's data. It listens where nobody will find it.
[[nodiscard]] Command etcd_alone_command(const Config& config, size_t node);

}  // namespace patchcensus
