#include "ledger/keys.h"

#include <fmt/core.h>

namespace patchcensus::keys {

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

}  // namespace patchcensus::keys
