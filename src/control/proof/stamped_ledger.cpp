#include "control/proof/stamped_ledger.h"

#include <algorithm>

#include "control/proof/moved_store.h"
#include "ledger/keys.h"
#include "ledger/records.h"

namespace patchcensus {
namespace {

Result<> require_found(const Result<bool>& found, const Stamp& stamp) {
  TRY(found);
  if (*found) return {};
  return fail(
      Problem::conflict,
      "This node's store is an old copy of the cluster's, since it lacks {}; mount the real "
      "one. If that is lost, restore the ledger and let it take over the copy.",
      stamp.key());
}

// A store that was left for another may have been brought up to date only in part, so its old
// records do not count. But nodes may see one store as two instances, and then their records
// overlap in time.
bool was_in_use_last(const std::string& instance, const std::vector<Stored<StampRecord>>& records) {
  Revision last_use = absent;
  Revision another_began = absent;
  for (const auto& each : records) {
    if (each.record.store == instance) {
      last_use = std::max(last_use, each.revision);
    } else {
      another_began = std::max(another_began, each.created);
    }
  }
  return last_use > another_began;
}

}  // namespace

Result<Answer> StampedLedger::transact(const Transaction& transaction) {
  std::unique_lock lock(mutex_);
  const std::optional<Stamp> stamp = newest_ == recorded_ ? std::nullopt : newest_;
  StampRecord record{.generation = generation_, .store = instance_};
  const std::string suffix = moves_ == 0 ? "" : fmt::format("_{}", moves_);
  lock.unlock();
  if (!stamp || !keys::writes_more_than_a_heartbeat(transaction))
    return ledger_.transact(transaction);

  record.key = stamp->key();
  Transaction stamped = transaction;
  stamped.puts.push_back(
      {fmt::format("{}{}_{:08x}{}", keys::stamps, stamp->node, stamp->life(), suffix),
       encode_record(record)});
  auto answer = ledger_.transact(stamped);
  lock.lock();
  if (answer && answer->held) recorded_ = stamp;
  return answer;
}

void StampedLedger::note_proven(const Stamp& stamp, uint64_t generation) {
  const std::lock_guard lock(mutex_);
  newest_ = stamp;
  generation_ = generation;
}

std::optional<Stamp> StampedLedger::newest() const {
  const uint64_t generation = ledger_.generation();
  const std::lock_guard lock(mutex_);
  return generation_ == generation ? newest_ : std::nullopt;
}

Result<> StampedLedger::check_own_stamp() const {
  const auto stamp = newest();
  return stamp ? require_found(has_stamp(store_, *stamp), *stamp) : Result<>();
}

// One listing nearly always settles it. A slow one can miss a stamp, so it proves no absence.
Result<> StampedLedger::check_recorded_stamps() const {
  TRY_ASSIGN(const auto entries, ledger_.list(keys::stamps));
  TRY_ASSIGN(auto listed, list_stamps(store_));
  for (const Entry& entry : entries) {
    const auto stored = decode_record<StampRecord>(entry);
    const auto stamp = stored ? Stamp::from_key(stored->record.key) : std::nullopt;
    const auto vouches = [&](const Stamp& each) { return each.is_or_follows(*stamp); };
    if (!stamp || std::ranges::any_of(listed, vouches)) continue;
    TRY_ASSIGN(const uint64_t first_generation, first_generation_with_stamps(store_));
    if (stored->record.generation < first_generation) continue;
    TRY_ASSIGN(listed, list_stamps(store_));
    if (std::ranges::any_of(listed, vouches)) continue;
    TRY(require_found(has_retired_stamp(store_, *stamp), *stamp));
  }
  return {};
}

Result<> StampedLedger::check_complete_if_moved() {
  TRY_ASSIGN(const std::string instance, store_.instance());
  if (const std::lock_guard lock(mutex_); instance == instance_) return {};
  TRY_ASSIGN(const auto entries, ledger_.list(keys::stamps));
  TRY_ASSIGN(const uint64_t first_generation, first_generation_with_stamps(store_));
  std::vector<Stored<StampRecord>> recorded;
  for (const Entry& entry : entries) {
    const auto stored = decode_record<StampRecord>(entry);
    if (stored && !stored->record.store.empty() && stored->record.generation >= first_generation) {
      recorded.push_back(*stored);
    }
  }
  const bool is_upgrade = recorded.empty() && first_generation == 0;
  bool is_moved = !was_in_use_last(instance, recorded);
  if (is_upgrade) {
    TRY_ASSIGN(is_moved, was_ever_moved(ledger_, store_));
  } else if (recorded.empty()) {
    TRY_ASSIGN(const std::string taken_over, instance_taken_over(store_, first_generation));
    is_moved = instance != taken_over;
  }
  if (is_moved) TRY(compare_with_ledger(instance, is_upgrade));
  const std::lock_guard lock(mutex_);
  if (!instance_.empty() && instance_ != instance) ++moves_;
  instance_ = instance;
  last_checked_.clear();
  return {};
}

Result<> StampedLedger::compare_with_ledger(const std::string& instance, bool is_upgrade) {
  std::unique_lock lock(mutex_);
  std::string last_checked = last_checked_[instance];
  lock.unlock();
  auto complete = check_copy_is_complete(ledger_, store_.unchecked(), is_upgrade, last_checked);
  lock.lock();
  last_checked_[instance] = last_checked;
  return complete;
}

Result<> StampedLedger::note_earlier_processes(uint32_t node) {
  TRY_ASSIGN(auto entries, ledger_.list(keys::stamps + std::to_string(node)));
  const std::lock_guard lock(mutex_);
  if (!newest_) earlier_ = std::move(entries);
  return {};
}

bool StampedLedger::forget_earlier_processes() {
  std::unique_lock lock(mutex_);
  if (!recorded_) return false;
  const std::vector<Entry> earlier = earlier_;
  lock.unlock();
  for (const Entry& entry : earlier) {
    if (!ledger_.transact({.conditions = {{entry.key, entry.revision}}, .removals = {entry.key}}))
      return false;
  }
  lock.lock();
  earlier_.clear();
  return true;
}

}  // namespace patchcensus
