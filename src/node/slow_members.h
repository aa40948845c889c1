// Sets a slow member of the ledger aside. Raft does that only for a dead one, and every call waits
// for the leader.
//
// While the ledger's answers are slow, this node holds trials (ledger/speed_trial.h). It asks a
// slow member last. If that one leads, it is told to hand over to ours.
#pragma once

#include <atomic>
#include <stop_token>

#include "ledger/etcd.h"
#include "ledger/witness.h"
#include "node/config.h"
#include "store/cluster_store.h"

namespace patchcensus {

class SlowMembers {
 public:
  SlowMembers(const Config& config, size_t node, Etcd& etcd, const Witness& witness,
              const ClusterStore& store);

  // For each transaction. May be called from any thread.
  void note_wait(std::chrono::nanoseconds wait);

  // Returns once a stop is asked for.
  void run(const std::stop_token& stop);

 private:
  [[nodiscard]] std::vector<std::optional<Duration>> time_a_lap();
  void take_the_lead_from(size_t member);

  const Config& config_;
  const size_t node_;
  Etcd& etcd_;
  const Witness& witness_;
  const ClusterStore& store_;
  const std::vector<EtcdGateway> members_;
  std::atomic<int> long_waits_ = 0;  // Since the last trial.
  std::chrono::steady_clock::time_point next_handover_;
  OffloadPool threads_{members_.size(), std::nullopt};  // Each keeps its connections.
};

}  // namespace patchcensus
