// The two servers beside a control node's logic, and the ledger as that logic is to see it.
#pragma once

#include <memory>
#include <thread>

#include "ledger/etcd.h"
#include "ledger/witnessed.h"
#include "node/ledger_member.h"
#include "node/ledger_upkeep.h"
#include "node/slow_members.h"
#include "store/cluster_store.h"

namespace patchcensus {

// Starts etcd and NATS, and keeps them running until it is destroyed.
class ControlServers final : public OwningLedger {
 public:
  ControlServers(const Config& config, size_t node, const std::shared_ptr<ClusterStore>& store,
                 NodeState& state);
  ~ControlServers() override;

  // Goes through any member, so it works while our own is away. An error tells what we wait for.
  [[nodiscard]] Result<Answer> transact(const Transaction& transaction) override;

  [[nodiscard]] uint64_t generation() const override { return witnessed_.generation(); }
  [[nodiscard]] Revision marked_revision(uint64_t generation) const override {
    return witnessed_.marked_revision(generation);
  }
  [[nodiscard]] Revision begin_marking() override { return witnessed_.begin_marking(); }
  [[nodiscard]] Result<> wait_until_marked(Revision revision) override {
    return witnessed_.wait_until_marked(revision);
  }
  [[nodiscard]] std::string written_marks() const override { return witnessed_.written_marks(); }
  [[nodiscard]] Result<> check_marks(uint64_t generation, const std::string& marks) override {
    return witnessed_.check_marks(generation, marks);
  }
  [[nodiscard]] Result<> check_ownership(uint64_t generation) override {
    return witnessed_.check_ownership(generation);
  }
  [[nodiscard]] uint64_t own_claim() const override { return witness_.own_claim(); }
  [[nodiscard]] bool is_superseded(size_t node, uint64_t claim) const override {
    return witness_.is_superseded(node, claim);
  }

  [[nodiscard]] LedgerSpace ledger_space() const { return upkeep_.space(); }

 private:
  NodeState& state_;
  Witness witness_;
  Etcd etcd_;
  Witnessed witnessed_;
  LedgerAudit audit_;
  LedgerMember member_;
  LedgerUpkeep upkeep_;
  SlowMembers slow_members_;
  std::jthread trials_thread_;
  std::jthread upkeep_thread_;
  std::jthread audit_thread_;
  std::jthread ledger_thread_;
  std::jthread engine_thread_;
};

}  // namespace patchcensus
