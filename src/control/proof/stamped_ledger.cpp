#include "control/proof/stamped_ledger.h"

#include <algorithm>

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

}  // namespace

Result<Answer> StampedLedger::transact(const Transaction& transaction) {
  std::unique_lock lock(mutex_);
  const std::optional<Stamp> stamp = newest_ == recorded_ ? std::nullopt : newest_;
  const uint64_t generation = generation_;
  lock.unlock();
  if (!stamp || !keys::writes_more_than_a_heartbeat(transaction))
    return ledger_.transact(transaction);

  StorePlace::Note note = place_.note();
  note.record.key = stamp->key();
  note.record.generation = generation;
  Transaction stamped = transaction;
  if (note.move) stamped.puts.push_back(*note.move);
  stamped.puts.push_back({fmt::format("{}{}_{:08x}", keys::stamps, stamp->node, stamp->life()),
                          encode_record(note.record)});
  auto answer = ledger_.transact(stamped);
  if (!answer || !answer->held) return answer;
  place_.on_committed(note);
  lock.lock();
  recorded_ = stamp;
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

Result<> StampedLedger::check_recorded_stamps(const std::optional<Stamp>& fresh) {
  TRY_ASSIGN(const auto entries, ledger_.list(keys::stamps));
  auto found = check_store_has(entries, fresh);
  if (found) return place_.check_if_left(entries);
  if (found.error().problem == Problem::conflict) place_.on_fallen_behind();
  return found;
}

// One listing nearly always settles it. A slow one can miss a stamp, so it proves no absence.
Result<> StampedLedger::check_store_has(const std::vector<Entry>& entries,
                                        const std::optional<Stamp>& fresh) const {
  TRY_ASSIGN(auto listed, list_stamps(store_));
  const auto is_missing = [&](const std::optional<Stamp>& stamp) {
    return stamp && std::ranges::count(listed, *stamp) == 0;
  };
  if (is_missing(newest()) || is_missing(fresh)) {
    TRY(check_own_stamp());
    return fail(
        Problem::unavailable,
        "This node cannot find what it has just written; check that it has the store itself "
        "and not a copy of it.");
  }
  listed = those_that_vouch(listed);
  for (const Entry& entry : entries) {
    const auto stored = decode_record<StampRecord>(entry);
    const auto stamp = stored ? Stamp::from_key(stored->record.key) : std::nullopt;
    const auto vouches = [&](const Stamp& each) { return each.is_or_follows(*stamp); };
    if (!stamp || std::ranges::any_of(listed, vouches)) continue;
    TRY_ASSIGN(const uint64_t first_generation, first_generation_with_stamps(store_));
    if (stored->record.generation < first_generation) continue;
    TRY_ASSIGN(listed, list_stamps(store_).map(those_that_vouch));
    if (std::ranges::any_of(listed, vouches)) continue;
    TRY(require_found(has_retired_stamp(store_, *stamp), *stamp));
  }
  return {};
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
