// Finds out whether this node's member has been damaged while it runs.
//
// Every few seconds the members' hashes are compared. If they differ, each node checks a copy of
// its own database, and one that fails is damaged. So is one that differs from a majority, but only
// if the majority's data passes the same check: two members can hold the same damage, if one has
// sent the other a snapshot.
#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "ledger/etcd_gateway.h"
#include "node/config.h"

namespace patchcensus {

class LedgerAudit {
 public:
  // `damage_seen` says whether an answer has been disputed since it was last called.
  LedgerAudit(const Config& config, size_t node, std::function<bool()> damage_seen);

  // Returns once a stop is asked for.
  void run(const std::stop_token& stop);

  // What is wrong with the member of that id, as a phrase. May be called from any thread.
  [[nodiscard]] std::optional<std::string> damage_of(uint64_t member_id) const;

 private:
  [[nodiscard]] std::optional<std::string> find_damage(bool suspicious) const;
  [[nodiscard]] Result<> check_copy_of(size_t member) const;

  const Config& config_;
  const size_t node_;
  const std::function<bool()> damage_seen_;
  const std::vector<EtcdGateway> members_;

  mutable std::mutex mutex_;
  uint64_t damaged_id_ = 0;  // A member that rejoins gets a new id, and so a clean record.
  std::optional<std::string> damage_;
};

}  // namespace patchcensus
