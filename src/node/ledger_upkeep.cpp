#include "node/ledger_upkeep.h"

#include <spdlog/spdlog.h>

#include "ledger/etcd_messages.h"
#include "ledger/keys.h"
#include "node/etcd_command.h"
#include "node/node_state.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr auto period = 250ms;

// A revision stays this long at least, so that a second member can still confirm an answer at it.
// That holds however many nodes compact, as each cuts only at a revision that is this old.
constexpr auto least_history = 1s;

// Free pages are used again, so only a lot of them is worth a pause of the member.
constexpr uint64_t free_bytes_worth_returning = 64 << 20;

// A generous guess at how long etcd takes to go over that many bytes.
std::chrono::milliseconds time_for(uint64_t bytes) {
  constexpr uint64_t bytes_per_millisecond = 20'000;
  return 300ms + std::chrono::milliseconds(bytes / bytes_per_millisecond);
}

void report(std::string_view step, const Result<>& outcome) {
  if (!outcome) spdlog::warn("Could not {} the ledger: {}", step, outcome.error().message);
}

}  // namespace

LedgerUpkeep::LedgerUpkeep(const Config& config, size_t node)
    : node_(node),
      configured_bytes_(config.settings.max_ledger_bytes),
      members_(ledger_members(config)),
      space_{.quota_bytes = configured_bytes_} {}

LedgerSpace LedgerUpkeep::space() const {
  const std::lock_guard lock(mutex_);
  return space_;
}

void LedgerUpkeep::run(const std::stop_token& stop) {
  for (; !stop.stop_requested(); rest(stop, period)) {
    const auto status = measure(node_);
    if (!status || status->learner) {
      for (size_t other = 0; other < members_.size() && !stop.stop_requested(); ++other) {
        if (other != node_ && measure(other)) break;
      }
      continue;
    }
    const LedgerSpace now = space();
    compact_if_due(*status, now);
    defragment_if_due(now);
    // A member that is still too large raises the alarm again, until it has been defragmented.
    if (now.alarm && now.file_bytes < *etcd_quota_bytes_ / 20 * 19) {
      spdlog::warn("The ledger had reached its quota, and now has room again.");
      report("unlock", members_[node_].clear_space_alarms());
    }
  }
}

Result<MemberStatus> LedgerUpkeep::measure(size_t member) {
  auto status = members_[member].status();
  if (!status) {
    if (member == node_) etcd_quota_bytes_.reset();
    return status;
  }
  // We start etcd with a larger quota than ours, but `etcd_program` may be a script that does not.
  if (member == node_ && !etcd_quota_bytes_) {
    TRY_ASSIGN(etcd_quota_bytes_, members_[member].quota_bytes());
  }
  const std::lock_guard lock(mutex_);
  if (etcd_quota_bytes_) space_.quota_bytes = std::min(configured_bytes_, *etcd_quota_bytes_);
  space_.used_bytes = status->used_bytes;
  space_.file_bytes = status->file_bytes;
  space_.alarm = status->space_alarm;
  return status;
}

void LedgerUpkeep::compact_if_due(const MemberStatus& status, const LedgerSpace& space) {
  const auto now = Clock::now();
  least_used_bytes_ = std::min(least_used_bytes_, space.used_bytes);
  if (now - noted_ < least_history) return;
  const Revision revision = std::exchange(to_compact_, status.revision);
  noted_ = now;
  const bool has_grown = space.used_bytes - least_used_bytes_ > space.quota_bytes / 32;
  const bool needs_room =
      (space.alarm || space.is_full()) && now - last_compaction_ > 3 * time_for(space.used_bytes);
  // Each member counts its own free pages, so one that needs room cannot leave this to the leader.
  if (revision == absent || !((status.leads && has_grown) || needs_room)) return;
  // It fails if the revision is compacted already, and otherwise the next round tries again.
  std::ignore = members_[node_].compact(revision);
  // etcd counts the freed pages only after a later write, and a full ledger gets few.
  if (needs_room) {
    const Transaction touch{.puts = {{keys::compacted, std::to_string(revision)}}};
    std::ignore = members_[node_].call("kv/txn", request_for(touch), 1s);
  }
  last_compaction_ = now;
  least_used_bytes_ = space.used_bytes;
}

void LedgerUpkeep::defragment_if_due(const LedgerSpace& space) {
  const uint64_t free_bytes = space.file_bytes - std::min(space.file_bytes, space.used_bytes);
  const uint64_t step_bytes = space.quota_bytes / 20;
  used_after_defragment_bytes_ = std::min(used_after_defragment_bytes_, space.used_bytes);
  const bool nears_quota = space.file_bytes > space.quota_bytes / 5 * 4 && free_bytes > step_bytes;
  const bool wastes_disk = free_bytes > std::max(space.used_bytes, free_bytes_worth_returning);
  // Compaction leaves pages half empty, and they count as used.
  const bool may_only_seem_full =
      space.is_full() && space.used_bytes > used_after_defragment_bytes_ + step_bytes;
  // During an alarm nothing is written, so the count of free pages may be stale.
  if (!space.alarm && !nears_quota && !wastes_disk && !may_only_seem_full)
    return defragment_at_.reset();

  // A member answers nothing meanwhile. All become due at about the same time, so they take turns.
  const auto now = Clock::now();
  const auto duration = time_for(space.used_bytes);
  if (!defragment_at_) defragment_at_ = std::max(now, next_defragment_allowed_) + node_ * duration;
  if (now < *defragment_at_) return;
  report("defragment", members_[node_].defragment(10s + 4 * duration));
  defragment_at_.reset();
  next_defragment_allowed_ = Clock::now() + members_.size() * duration;
  const auto after = members_[node_].status();
  used_after_defragment_bytes_ = after ? after->used_bytes : space.used_bytes;
}

}  // namespace patchcensus
