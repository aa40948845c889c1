// Copies of the ledger, as etcd's own snapshots. The store is not part of them.
//
// One ledger owns a store, since each deletes what it does not need. So a restore has two steps.
// The first touches nothing outside a folder of its own, and the node then only reads
// (restored_node.h). The second takes the store away from whichever ledger had it.
#pragma once

#include <filesystem>
#include <optional>

#include "ledger/etcd_gateway.h"
#include "node/config.h"

namespace patchcensus {

// `work` gets a folder of its own for the certificates, since the node's may be on another machine.
[[nodiscard]] Result<> as_visitor(const Config& config,
                                  const std::function<Result<>(const Config&)>& work);

// While the cluster runs, from any machine that has a control node's configuration. The file holds
// everything that was acknowledged before the call.
[[nodiscard]] Result<> back_up_ledger(const Config& config, const std::filesystem::path& file);

// What a node's own disk must have, if the ledger is to go on from it.
enum class DiskMustHave : uint8_t {
  everything,
  all_of_a_former_ledger,  // To give the store back after a take-over.
  nothing,
};

// On one control node, while it is stopped. Without a file, it copies the node's own disk. This and
// the take-over then both refuse a disk that has less than it must.
[[nodiscard]] Result<> restore_ledger(const Config& config,
                                      const std::optional<std::filesystem::path>& file,
                                      DiskMustHave must_have);

[[nodiscard]] bool has_restored_ledger(const Config& config);

// Fails if a later restore was begun, and did not get to replace that one.
[[nodiscard]] Result<> check_restore_is_the_latest(const Config& config);

// The highest of the store's marks at that restore. Zero if the store could not be read then.
[[nodiscard]] LogPosition mark_at_restore(const Config& config);

// The same node, with the restored ledger's folder as its own.
[[nodiscard]] Config with_restored_ledger(Config config);

// On that node, while all are stopped. The others follow it when they start. The data that it
// replaces stays in the node's folder as ledger.replaced. It may be broken off and begun again.
[[nodiscard]] Result<> take_over_store(const Config& config);

}  // namespace patchcensus
