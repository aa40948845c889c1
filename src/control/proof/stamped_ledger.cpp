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

// Its record names no stamp, and is written with a node's first change on a store that it compared.
std::string last_move_key() {
  return fmt::format("{}moved", keys::stamps);
}

// A store that was left for another may have been brought up to date only in part, so its records
// from before the move do not count. Nodes may see one store as two instances, so later ones all
// do.
bool was_used_since(Revision last_move, const std::string& instance,
                    const std::vector<Stored<StampRecord>>& records) {
  return std::ranges::any_of(records, [&](const auto& each) {
    return each.record.store == instance && each.revision >= last_move;
  });
}

}  // namespace

Result<Answer> StampedLedger::transact(const Transaction& transaction) {
  std::unique_lock lock(mutex_);
  const std::optional<Stamp> stamp = newest_ == recorded_ ? std::nullopt : newest_;
  StampRecord record{.generation = generation_, .store = instance_};
  const bool has_moved = has_moved_;
  lock.unlock();
  if (!stamp || !keys::writes_more_than_a_heartbeat(transaction))
    return ledger_.transact(transaction);

  Transaction stamped = transaction;
  if (has_moved) stamped.puts.push_back({last_move_key(), encode_record(record)});
  record.key = stamp->key();
  stamped.puts.push_back({fmt::format("{}{}_{:08x}", keys::stamps, stamp->node, stamp->life()),
                          encode_record(record)});
  auto answer = ledger_.transact(stamped);
  lock.lock();
  if (!answer || !answer->held) return answer;
  recorded_ = stamp;
  if (has_moved && record.store == instance_) has_moved_ = false;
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

Result<> StampedLedger::check_recorded_stamps() {
  TRY_ASSIGN(const auto entries, ledger_.list(keys::stamps));
  if (auto found = check_store_has(entries); !found) {
    // It has fallen behind, so an earlier comparison says nothing about how it catches up.
    const std::lock_guard lock(mutex_);
    if (found.error().problem == Problem::conflict) checked_move_ = absent;
    return found;
  }
  const auto move = std::ranges::find(entries, last_move_key(), &Entry::key);
  return move == entries.end() ? Result<>() : check_complete_if_left(*move);
}

// One listing nearly always settles it. A slow one can miss a stamp, so it proves no absence.
Result<> StampedLedger::check_store_has(const std::vector<Entry>& entries) const {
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

// The others have moved to another store while this node stayed, and ours has their stamps. This
// comparison is not noted as a move, or nodes that see one store as two would set each other off.
Result<> StampedLedger::check_complete_if_left(const Entry& last_move) {
  const auto move = decode_record<StampRecord>(last_move);
  std::unique_lock lock(mutex_);
  const std::string instance = instance_;
  if (instance.empty() || last_move.revision <= checked_move_) return {};
  lock.unlock();
  if (!move || move->record.store == instance) return {};
  TRY_ASSIGN(const std::string present, store_.instance());
  if (present != instance) return {};  // This node has moved too.
  TRY_ASSIGN(const uint64_t first_generation, first_generation_with_stamps(store_));
  if (move->record.generation >= first_generation)
    TRY(compare_with_ledger(instance, /*is_upgrade=*/false));
  lock.lock();
  checked_move_ = last_move.revision;
  last_checked_.erase(instance);
  return {};
}

Result<> StampedLedger::check_complete_if_moved() {
  TRY_ASSIGN(const std::string instance, store_.instance());
  if (const std::lock_guard lock(mutex_); instance == instance_) return {};
  TRY_ASSIGN(const auto entries, ledger_.list(keys::stamps));
  TRY_ASSIGN(const uint64_t first_generation, first_generation_with_stamps(store_));
  std::vector<Stored<StampRecord>> recorded;
  Revision last_move = absent;
  for (const Entry& entry : entries) {
    if (entry.key == last_move_key()) last_move = entry.revision;
    const auto stored = decode_record<StampRecord>(entry);
    if (stored && !stored->record.store.empty() && stored->record.generation >= first_generation) {
      recorded.push_back(*stored);
    }
  }
  const bool is_upgrade = recorded.empty() && first_generation == 0;
  bool is_moved = !was_used_since(last_move, instance, recorded);
  if (is_upgrade) {
    TRY_ASSIGN(is_moved, was_ever_moved(ledger_, store_));
  } else if (recorded.empty()) {
    TRY_ASSIGN(const std::string taken_over, instance_taken_over(store_, first_generation));
    is_moved = instance != taken_over;
  }
  if (is_moved) TRY(compare_with_ledger(instance, is_upgrade));
  const std::lock_guard lock(mutex_);
  has_moved_ = has_moved_ || is_moved;
  instance_ = instance;
  checked_move_ = last_move;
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
