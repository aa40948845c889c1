#include "ledger/keys.h"

#include <fmt/format.h>
#include <algorithm>

namespace patchcensus::keys {

std::string retries_of(std::string_view user) {
  return fmt::format("{}{}/", retries, user);
}

std::string receipts_of(std::string_view user) {
  return fmt::format("{}{}/", receipts, user);
}

std::string history_of(std::string_view user) {
  return fmt::format("history/{}/", user);
}

std::string history_entry(std::string_view user, int64_t submitted_ms, std::string_view job_id) {
  return fmt::format("{}{:016x}-{}", history_of(user), ~static_cast<uint64_t>(submitted_ms),
                     job_id);
}

// A MarkedRecord or a UsageRecord counts as one, since it too names no data and may be lost.
bool writes_more_than_a_heartbeat(const Transaction& transaction) {
  const auto is_heartbeat = [](const Put& put) {
    return put.key.starts_with(heartbeats) || put.key == marked || put.key.starts_with(usage);
  };
  return !transaction.removals.empty() || !std::ranges::all_of(transaction.puts, is_heartbeat);
}

}  // namespace patchcensus::keys
