#include "control/garbage/forgetting.h"

#include "control/store_layout.h"
#include "ledger/keys.h"
#include "ledger/mirror.h"

namespace patchcensus {
namespace {

constexpr uint32_t most_in_a_slice = 4'096;
constexpr size_t jobs_per_transaction = 32;  // Submissions queue behind each one.

// Longer than a request to the store may take.
constexpr Duration late_writes_end_after = std::chrono::minutes(15);

std::string prefix_of(LedgerSlice slice) {
  const std::string round = fmt::format("{:016x}", slice.round);
  return keys::ended + round.substr(round.size() - slice.digits);
}

void add_removal(const Stored<JobRecord>& stored, Transaction& transaction) {
  const JobRecord& job = stored.record;
  transaction.conditions.push_back({keys::ended + job.id, stored.revision});
  transaction.removals.push_back(keys::ended + job.id);
  transaction.removals.push_back(keys::history_entry(job.user, job.submitted_ms, job.id));
  transaction.removals.push_back(keys::history_entry(keys::everybody, job.submitted_ms, job.id));
  if (!job.retry_key.empty()) transaction.removals.push_back(job.retry_key);
}

std::set<std::string_view> ids_with_folders(const Inventory& inventory) {
  std::set<std::string_view> ids;
  for (const Suspect& suspect : inventory.suspects) ids.insert(suspect.id);
  return ids;
}

template <class Record, class IsOld>
Result<> forget_where(KeyValue& ledger, const std::string& prefix, IsOld is_old) {
  Read page{.key = prefix, .prefix = true, .limit = max_transaction_steps / 2};
  while (true) {
    TRY_ASSIGN(const Answer answer, ledger.transact({.reads = {page}}));
    const std::vector<Entry>& entries = answer.found.front();
    Transaction forgetting;
    for (const Entry& entry : entries) {
      const auto stored = decode_record<Record>(entry);
      if (!stored || !is_old(entry.key, stored->record)) continue;
      forgetting.conditions.push_back({entry.key, entry.revision});
      forgetting.removals.push_back(entry.key);
    }
    if (!forgetting.removals.empty()) TRY(ledger.transact(forgetting));
    if (entries.size() < page.limit) return {};
    page.after = entries.back().key;
  }
}

Result<> forget_closed_uploads(KeyValue& ledger, const Inventory& inventory) {
  const auto with_folders = ids_with_folders(inventory);
  return forget_where<ClosedUploadRecord>(ledger, keys::closed, [&](auto& /*key*/, auto& closed) {
    return !with_folders.contains(closed.upload_id) &&
           has_passed(late_writes_end_after, closed.due_clock_ms, inventory.clock_ms);
  });
}

}  // namespace

Result<int> forget_old_jobs(KeyValue& ledger, const Inventory& inventory, LedgerSlice slice,
                            Duration job_expiry) {
  if (!has_passed(job_expiry, 0, inventory.clock_ms)) return slice.digits;
  const Read read{.key = prefix_of(slice), .prefix = true, .limit = most_in_a_slice};
  TRY_ASSIGN(const Answer answer, ledger.transact({.reads = {read}}));
  const auto with_folders = ids_with_folders(inventory);

  std::vector<Transaction> batches;
  size_t due = 0;
  for (const Entry& entry : answer.found.front()) {
    const auto job = decode_record<JobRecord>(entry);
    if (!job || with_folders.contains(job->record.id)) continue;
    if (!has_passed(job_expiry, inventory.latest_moment_of(job->record.ended_clock_ms),
                    inventory.clock_ms))
      continue;
    if (due++ % jobs_per_transaction == 0) batches.emplace_back();
    add_removal(*job, batches.back());
  }
  for (const Transaction& batch : batches) TRY(ledger.transact(batch));

  const uint64_t count = answer.counts.front();
  if (count > most_in_a_slice) return slice.digits + 1;
  return count < most_in_a_slice / 20 ? std::max(0, slice.digits - 1) : slice.digits;
}

Result<> forget_old_receipts(KeyValue& ledger, const Inventory& inventory, Duration expiry) {
  TRY(forget_where<FreedRecord>(ledger, keys::freed, [&](auto& key, auto& freed) {
    return has_passed(expiry, inventory.latest_moment_of(freed.made_clock_ms),
                      inventory.clock_ms) &&
           !inventory.keys_being_imported.contains(key.substr(keys::freed.size()));
  }));
  return forget_where<ReceiptRecord>(ledger, keys::receipts, [&](auto& /*key*/, auto& receipt) {
    return has_passed(expiry, inventory.latest_moment_of(receipt.made_clock_ms),
                      inventory.clock_ms);
  });
}

Result<> forget_old_tombstones(KeyValue& ledger, const Inventory& inventory) {
  // An import's result has the id of its map, and may well outlive it.
  std::set<std::string> with_folders;
  for (const Suspect& suspect : inventory.suspects) {
    if (suspect.area != results_area) with_folders.insert(suspect.id);
  }
  for (const auto& [id, item] : inventory.due_trash) {
    // An upload that a job still reads is no suspect, though its folder is there.
    if (!with_folders.contains(id) && !inventory.folders_in_use.contains(item.record.folder) &&
        has_passed(late_writes_end_after, item.record.due_clock_ms, inventory.clock_ms)) {
      TRY(ledger.transact(removal_of(keys::trash + id, item.revision)));
    }
  }
  return forget_closed_uploads(ledger, inventory);
}

}  // namespace patchcensus
