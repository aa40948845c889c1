// How full the ledger is.
#pragma once

#include <cstdint>

namespace patchcensus {

inline constexpr uint64_t default_ledger_bytes = uint64_t{8} << 30;

struct LedgerSpace {
  uint64_t quota_bytes = default_ledger_bytes;
  uint64_t used_bytes = 0;  // By records, and by old revisions that are not yet compacted.
  uint64_t file_bytes = 0;  // With the free pages. This is what etcd holds against its quota.
  bool alarm = false;       // etcd has reached its quota, and refuses every write.

  // Beyond this nothing new is admitted. The rest of the quota is kept for ending jobs, cancelling,
  // revoking and heartbeats, which must never wait for room.
  [[nodiscard]] uint64_t admission_bytes() const { return quota_bytes / 10 * 7; }
  [[nodiscard]] bool is_full() const { return used_bytes >= admission_bytes(); }
};

}  // namespace patchcensus
