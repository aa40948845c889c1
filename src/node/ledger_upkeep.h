// Keeps etcd within its quota, and brings it back if it has reached it anyway.
//
// etcd keeps every old revision until it is *compacted*, which frees pages inside its file. Only
// *defragmenting* makes the file smaller. When a member's file reaches the quota, etcd raises an
// alarm and refuses all writes until somebody clears that. etcd compacts once a minute by itself,
// and does none of the rest.
//
// Here the leader's node compacts sooner when the ledger grows fast, and any node does when its
// member is full. Each node defragments its own member, and any whose member has room clears the
// alarm.
#pragma once

#include <chrono>
#include <mutex>
#include <optional>
#include <stop_token>
#include <vector>

#include "ledger/etcd_gateway.h"
#include "ledger/space.h"
#include "node/config.h"

namespace patchcensus {

class LedgerUpkeep {
 public:
  LedgerUpkeep(const Config& config, size_t node);

  // Returns once a stop is asked for.
  void run(const std::stop_token& stop);

  // Of our own member, or of another while ours is down. May be called from any thread.
  [[nodiscard]] LedgerSpace space() const;

 private:
  using Clock = std::chrono::steady_clock;

  Result<MemberStatus> measure(size_t member);
  void compact_if_due(const MemberStatus& status, const LedgerSpace& space);
  void defragment_if_due(const LedgerSpace& space);

  const size_t node_;
  const uint64_t configured_bytes_;
  const std::vector<EtcdGateway> members_;

  mutable std::mutex mutex_;
  LedgerSpace space_;

  std::optional<uint64_t> etcd_quota_bytes_;  // Asked for again after any failure.

  Revision to_compact_ = absent;  // What was the newest revision at `noted_`.
  Clock::time_point noted_;
  Clock::time_point last_compaction_;
  uint64_t least_used_bytes_ = 0;  // Since then.

  std::optional<Clock::time_point> defragment_at_;
  Clock::time_point next_defragment_allowed_;
  uint64_t used_after_defragment_bytes_ = 0;
};

}  // namespace patchcensus
