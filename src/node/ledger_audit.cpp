#include "node/ledger_audit.h"

#include <spdlog/spdlog.h>

#include "ledger/comparison.h"
#include "node/etcd_command.h"
#include "node/ledger_copy.h"
#include "node/node_dir.h"
#include "node/node_state.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A member applies no writes while it hashes, so a large ledger is compared less often.
constexpr auto least_period = 3s;
constexpr uint64_t audited_bytes_per_second = 1 << 20;
constexpr int speed_up_on_suspicion = 20;

}  // namespace

LedgerAudit::LedgerAudit(const Config& config, size_t node, std::function<bool()> damage_seen)
    : config_(config),
      node_(node),
      damage_seen_(std::move(damage_seen)),
      members_(ledger_members(config)) {}

void LedgerAudit::run(const std::stop_token& stop) {
  Clock::time_point last_audit;
  Clock::duration period = least_period;
  bool suspicious = false;
  while (rest(stop, 200ms), !stop.stop_requested()) {
    suspicious = damage_seen_() || suspicious;
    if (Clock::now() - last_audit < (suspicious ? period / speed_up_on_suspicion : period))
      continue;
    // The certificates are read again for each new connection, and can be damaged too.
    std::ignore = write_tls_files(config_);
    const auto status = members_[node_].status();
    if (!status || !status->has_leader || status->learner) continue;
    if (auto damage = find_damage(std::exchange(suspicious, false))) {
      const std::lock_guard lock(mutex_);
      damaged_id_ = status->id;
      damage_ = std::move(damage);
    }
    last_audit = Clock::now();
    period = least_period + std::chrono::seconds(status->file_bytes / audited_bytes_per_second);
  }
}

std::optional<std::string> LedgerAudit::damage_of(uint64_t member_id) const {
  const std::lock_guard lock(mutex_);
  return member_id == damaged_id_ ? damage_ : std::nullopt;
}

std::optional<std::string> LedgerAudit::find_damage(bool suspicious) const {
  const Comparison comparison = compare_members(members_);
  if (comparison.all_agree() && !suspicious) return std::nullopt;
  if (const auto own = check_copy_of(node_); !own && own.error().problem == Problem::damaged) {
    return own.error().message;
  }
  if (comparison.all_agree()) return std::nullopt;
  spdlog::warn("The ledger's members hold different data. A damaged one will be replaced.");
  const auto outvotes_us = [this](const Comparison& at, size_t other) {
    return at.fingerprints[node_] && !at.is_in_majority(node_) && at.is_in_majority(other);
  };
  for (size_t other = 0; other < members_.size(); ++other) {
    // Getting a copy can take so long that a damaged member has been replaced meanwhile. Its sound
    // copy then says nothing against us, so we compare again.
    if (outvotes_us(comparison, other) && check_copy_of(other) &&
        outvotes_us(compare_members(members_), other)) {
      return "it differs from that of the other control nodes";
    }
  }
  return std::nullopt;
}

Result<> LedgerAudit::check_copy_of(size_t member) const {
  const auto copy = std::filesystem::path(config_.dir) / "audit.db";
  TRY(save_checked_copy(config_, members_[member], copy));
  return remove_folder(copy);
}

}  // namespace patchcensus
