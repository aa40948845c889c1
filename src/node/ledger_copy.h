// Copies of a member's database, made and unpacked with etcdctl.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "ledger/etcd_gateway.h"
#include "node/config.h"

namespace patchcensus {

// `words` are those of one of its `snapshot` commands.
[[nodiscard]] Result<> run_etcdctl(const Config& config, std::vector<std::string> words,
                                   std::chrono::seconds timeout);

// Saves a running member's database, and checks the copy. On failure no file is left.
// Problem::damaged, with check_database's phrase, means that the member is damaged.
[[nodiscard]] Result<> save_checked_copy(const Config& config, const EtcdGateway& member,
                                         const std::filesystem::path& file);

}  // namespace patchcensus
