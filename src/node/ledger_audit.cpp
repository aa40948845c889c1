#include "node/ledger_audit.h"

#include <spdlog/spdlog.h>
#include <set>

#include "ledger/counters.h"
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
constexpr int audits_per_saving_of_counters = 5;

// Long enough for the sound members to find that they have no quorum, and for one to go on alone.
constexpr auto time_for_a_repair = 60s;

}  // namespace

LedgerAudit::LedgerAudit(const Config& config, size_t node, const Witness& witness,
                         std::function<bool()> damage_seen)
    : config_(config),
      node_(node),
      witness_(witness),
      counters_file_(std::filesystem::path(config.dir) / "counters"),
      damage_seen_(std::move(damage_seen)),
      members_(ledger_members(config)) {}

void LedgerAudit::run(const std::stop_token& stop) {
  Clock::time_point last_audit;
  Clock::duration period = least_period;
  bool suspicious = false;
  uint64_t audits = 0;
  while (rest(stop, 200ms), !stop.stop_requested()) {
    suspicious = damage_seen_() || suspicious;
    if (Clock::now() - last_audit < (suspicious ? period / speed_up_on_suspicion : period))
      continue;
    // The certificates are read again for each new connection, and can be damaged too.
    std::ignore = write_tls_files(config_);
    const auto status = members_[node_].status();
    if (!status || !status->has_leader || status->learner) continue;
    const Comparison comparison = compare(audits++ % audits_per_saving_of_counters == 0);
    const bool looks_closer = std::exchange(suspicious, false) || !comparison.all_agree();
    if (auto damage = looks_closer ? find_damage(comparison) : std::nullopt) {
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
  if (member_id != damaged_id_ || !damage_ || Clock::now() > damage_->until) return std::nullopt;
  return damage_->phrase;
}

// The counters are read first, so that the comparison covers them.
Comparison LedgerAudit::compare(bool saves_counters) const {
  if (!saves_counters || members_.size() == 1) return compare_members(members_);
  const auto counters = read_counters(members_[node_]);
  Comparison comparison = compare_members(members_);
  if (counters && comparison.all_agree() && comparison.is_in_majority(node_))
    std::ignore = save_counters(counters_file_, *counters);
  return comparison;
}

std::optional<LedgerAudit::Damage> LedgerAudit::find_damage(const Comparison& comparison) const {
  if (!comparison.all_agree()) {
    std::vector<EtcdGateway> answering;
    for (size_t member = 0; member < members_.size(); ++member) {
      if (comparison.fingerprints[member]) answering.push_back(members_[member]);
    }
    std::ignore = enter_changed_counters(counters_file_, answering);
  }
  const auto own = check_copy_of(node_);
  if (!own && own.error().problem == Problem::damaged) return Damage{own.error().message};
  if (comparison.all_agree()) return std::nullopt;
  spdlog::warn("The ledger's members hold different data. A damaged one will be replaced.");
  const auto outvotes_us = [this](const Comparison& at, size_t other) {
    return at.fingerprints[node_] && !at.is_in_majority(node_) && at.is_in_majority(other);
  };
  const auto is_no_worse = [&](const Result<Copy>& theirs) {
    return theirs == Copy::sound || (theirs && own == Copy::miscounted);
  };
  for (size_t other = 0; other < members_.size(); ++other) {
    // Getting a copy can take so long that a damaged member has been replaced meanwhile. Its sound
    // copy then says nothing against us, so we compare again.
    if (outvotes_us(comparison, other) && is_no_worse(check_copy_of(other)) &&
        outvotes_us(compare_members(members_), other)) {
      return Damage{"it differs from that of the other control nodes"};
    }
  }
  if (own != Copy::miscounted || !can_be_repaired(comparison)) return std::nullopt;
  return Damage{"a record's counters have changed", Clock::now() + time_for_a_repair};
}

// A member that is missing may hold our flip. It would then stand against a sound one, and nobody
// may rejoin members that differ.
bool LedgerAudit::can_be_repaired(const Comparison& comparison) const {
  std::set<uint64_t> of_sound_ones;
  for (size_t other = 0; other < members_.size(); ++other) {
    if (other == node_) continue;
    if (const auto& fingerprint = comparison.fingerprints[other]) {
      const auto theirs = check_copy_of(other);
      if (!theirs) return false;
      if (*theirs == Copy::sound) of_sound_ones.insert(*fingerprint);
    } else if (!witness_.stands_aside(other)) {
      return false;
    }
  }
  return of_sound_ones.size() == 1 && *of_sound_ones.begin() != comparison.fingerprints[node_];
}

Result<LedgerAudit::Copy> LedgerAudit::check_copy_of(size_t member) const {
  const auto copy = std::filesystem::path(config_.dir) / "audit.db";
  TRY(save_checked_copy(config_, members_[member], copy));
  const auto is_wrong = has_wrong_counters(copy);
  TRY(remove_folder(copy));
  return is_wrong.map([](bool wrong) { return wrong ? Copy::miscounted : Copy::sound; });
}

}  // namespace patchcensus
