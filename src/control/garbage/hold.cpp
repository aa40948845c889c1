#include "control/garbage/hold.h"

#include <sstream>

#include "base/bytes.h"
#include "control/garbage/removal_notes.h"
#include "control/garbage/tombstones.h"
#include "control/store_layout.h"
#include "control/whole.h"
#include "ledger/keys.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr FormatTag held_tag = "PChld001";
constexpr uint32_t jobs_per_page = 1024;
constexpr size_t jobs_per_transaction = 128;

// Only a collector's word gives an item up. A store may refuse one folder, and still answer for the
// rest.
Result<bool> is_uncollected(Store& store, const TrashRecord& item) {
  const Result<> spared = check_no_removal_began(store, item.folder, item.generation);
  if (!spared && spared.error().problem == Problem::damaged) return false;
  const auto is_gone = store.list(item.folder).and_then([&](const auto& objects) {
    return objects.empty() ? is_noted_as_removed(store, item.folder) : Result<bool>(false);
  });
  if (is_gone) return !*is_gone;
  TRY(store.get_prefix(held_key, 1));
  return true;
}

Result<> review_trash(KeyValue& ledger, Store& store, uint64_t clock_ms, uint64_t until_clock_ms) {
  TRY_ASSIGN(const auto entries, ledger.list(keys::trash));
  for (const Entry& entry : entries) {
    TRY_ASSIGN(auto stored, decode_record<TrashRecord>(entry));
    TrashRecord& item = stored.record;
    if (item.due_clock_ms <= clock_ms) continue;
    TRY_ASSIGN(const bool is_kept, is_uncollected(store, item));
    const Result<> whole = is_kept ? check_whole(store, item) : Result<>();
    item.lacks_objects = !whole && whole.error().problem == Problem::damaged;
    item.due_clock_ms = is_kept ? std::max(item.due_clock_ms, until_clock_ms) : clock_ms;
    TRY(ledger.transact(
        {.conditions = {{entry.key, entry.revision}}, .puts = {{entry.key, encode_record(item)}}}));
  }
  return {};
}

Transaction prolonging_of_results(const std::vector<Entry>& entries, const HeldFolders& held,
                                  uint64_t clock_ms, uint64_t until_clock_ms) {
  Transaction prolonging;
  for (const Entry& entry : entries) {
    auto stored = decode_record<JobRecord>(entry);
    if (!stored) continue;
    JobRecord& job = stored->record;
    if (!job.expired || job.due_clock_ms <= clock_ms || job.due_clock_ms >= until_clock_ms ||
        !held.has_result_of(job))
      continue;
    job.due_clock_ms = until_clock_ms;
    prolonging.conditions.push_back({entry.key, entry.revision});
    prolonging.puts.push_back({entry.key, encode_record(job)});
    if (prolonging.puts.size() == jobs_per_transaction) break;
  }
  return prolonging;
}

// A page is read again until nothing in it is left to prolong, since other nodes may change it too.
Result<> review_results(KeyValue& ledger, const HeldFolders& held, uint64_t clock_ms,
                        uint64_t until_clock_ms) {
  Read page{.key = keys::ended, .prefix = true, .limit = jobs_per_page};
  while (true) {
    TRY_ASSIGN(const Answer answer, ledger.transact({.reads = {page}, .may_be_slow = true}));
    const std::vector<Entry>& entries = answer.found.front();
    const Transaction prolonging = prolonging_of_results(entries, held, clock_ms, until_clock_ms);
    if (!prolonging.puts.empty()) {
      TRY(ledger.transact(prolonging));
    } else if (entries.size() < page.limit) {
      return {};
    } else {
      page.after = entries.back().key;
    }
  }
}

Result<bool> is_in_force(const HeldFolders& held, KeyValue& ledger, Store& store,
                         const ControlSettings& settings) {
  const std::string& take_over_id = held.take_over_id;
  TRY_ASSIGN(const auto entry, ledger.get(keys::hold));
  TRY_ASSIGN(const auto clock, read_clock(ledger));
  const uint64_t clock_ms = clock.record.clock_ms;
  if (entry) {
    const auto hold = decode_record<HoldRecord>(*entry);
    if (hold && hold->record.take_over_id == take_over_id) {
      return clock_ms < hold->record.until_clock_ms;
    }
  }
  const HoldRecord hold{take_over_id, end_of_trash_time(settings, clock_ms)};
  TRY(review_trash(ledger, store, clock_ms, hold.until_clock_ms));
  TRY(review_results(ledger, held, clock_ms, hold.until_clock_ms));
  TRY(ledger.transact({.conditions = {{keys::hold, entry ? entry->revision : absent}},
                       .puts = {{keys::hold, encode_record(hold)}}}));
  return true;
}

}  // namespace

bool HeldFolders::has_result_of(const JobRecord& job) const {
  const std::string folder = result_folder(job.id, job.attempt);
  return folders.contains(folder.substr(0, folder.find('/', results_area.size())));
}

Result<> hold_present_folders(Store& store, const std::string& take_over_id) {
  std::string lines = take_over_id + "\n";
  TRY_ASSIGN(const auto suspects, list_suspects(store));
  for (const Suspect& suspect : suspects) lines += suspect.name() + "\n";
  return store.put(held_key, seal(held_tag, lines));
}

Result<std::optional<HeldFolders>> read_held(Store& store) {
  const auto bytes = store.get(held_key);
  if (!bytes && bytes.error().problem == Problem::not_found) return std::nullopt;
  TRY(bytes);
  const auto body = unseal(held_tag, *bytes);
  if (!body) return damaged_object(held_key, body.error().message, "restore or remove it");
  std::istringstream lines{std::string(*body)};
  HeldFolders held;
  std::getline(lines, held.take_over_id);
  for (std::string line; std::getline(lines, line);) held.folders.insert(line);
  return held;
}

Result<std::set<std::string>> folders_on_hold(KeyValue& ledger, Store& store,
                                              const ControlSettings& settings) {
  TRY_ASSIGN(auto held, read_held(store));
  if (!held) return {};
  TRY_ASSIGN(const bool in_force, is_in_force(*held, ledger, store, settings));
  if (!in_force) return {};
  return std::move(held->folders);
}

}  // namespace patchcensus
