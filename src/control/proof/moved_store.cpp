#include "control/proof/moved_store.h"

#include <limits>
#include <set>

#include "base/first_error.h"
#include "base/in_parallel.h"
#include "control/admission/long_requests.h"
#include "control/garbage/hold.h"
#include "control/garbage/kept_folders.h"
#include "control/proof/copied_folders.h"
#include "control/store_layout.h"
#include "ledger/keys.h"
#include "ledger/live_records.h"
#include "store/s3_store.h"

namespace patchcensus {
namespace {

constexpr uint32_t jobs_per_page = 512;

// An archived object is there. Any other denial may hide what a copy lacks, so the check waits.
template <class T>
Result<> unless_archived(const Result<T>& outcome) {
  if (outcome || says_object_is_archived(outcome.error())) return {};
  if (outcome.error().problem != Problem::denied) return fail(outcome.error());
  return fail(Error{Problem::unavailable, outcome.error().message});
}

std::string outermost(const std::string& folder) {
  return folder.substr(0, folder.find('/', folder.find('/') + 1));
}

// A restored ledger may name what had been collected since its backup. No copy can have that.
struct GoneBeforeTakeOver {
  std::set<std::string> present;
  Revision first_later = absent;  // A record from then on is newer than the take-over.
  int64_t latest_ms = std::numeric_limits<int64_t>::max();  // So is one that was made after this.

  [[nodiscard]] bool has(const std::string& folder, Revision created, int64_t made_ms) const {
    return created < first_later && made_ms <= latest_ms && !present.contains(outermost(folder));
  }
};

// That version listed only maps and sets, and only the time of that list tells which records are
// newer. A copy with a later time excuses more than it should, but never less.
Result<GoneBeforeTakeOver> read_take_over_of_0_2_0(Store& store) {
  TRY_ASSIGN(const auto kept, read_kept_folders(store));
  if (kept.empty()) return {};
  GoneBeforeTakeOver gone{.first_later = std::numeric_limits<Revision>::max()};
  gone.latest_ms = time_of_kept_folders_ms(store).value_or(gone.latest_ms);
  for (const std::string& folder : kept) gone.present.insert(outermost(folder));
  // A map of which the copy has anything was not gone. If it is not listed, it is newer.
  TRY_ASSIGN(const auto imports, store.list_folders(maps_area));
  for (const std::string& id : imports) {
    TRY_ASSIGN(const auto attempts, store.list_folders(maps_area + id + "/"));
    if (!attempts.empty()) gone.present.insert(maps_area + id);
  }
  return gone;
}

Result<GoneBeforeTakeOver> read_last_take_over(KeyValue& ledger, Store& store) {
  TRY_ASSIGN(auto held, read_held(store));
  if (!held) return {};
  TRY_ASSIGN(const auto entry, ledger.get(keys::hold));
  const auto hold = decode_record<HoldRecord>(entry.value_or(Entry()));
  const bool is_noted = hold && hold->record.take_over_id == held->take_over_id;
  return GoneBeforeTakeOver{std::move(held->folders),
                            is_noted ? hold->revision : std::numeric_limits<Revision>::max()};
}

Result<> check_inputs(Store& store, const Stored<JobRecord>& pending,
                      const GoneBeforeTakeOver& gone, std::set<std::string>& maps_seen) {
  const JobRecord& job = pending.record;
  if (job.cancelled) return {};
  const auto needs = [&](const std::string& key) {
    return !key.empty() && !gone.has(key, pending.created, job.submitted_ms);
  };
  if (needs(job.regions_key)) TRY(check_copied_polygons(store, job));
  if (needs(job.request_key)) TRY(unless_archived(read_long_request(store, job)));
  if (needs(job.input_folder)) TRY(check_copied_upload(store, job));
  for (const BoundMap& map : job.maps) {
    if (needs(map.folder) && maps_seen.insert(map.folder).second)
      TRY(unless_archived(check_copied_map(store, map.folder)));
  }
  return {};
}

Result<LiveRecords> read_live(KeyValue& ledger) {
  TRY_ASSIGN(const auto entries, ledger.list(keys::live));
  LiveRecords live;
  for (const Entry& entry : entries) live.put(entry);
  return live;
}

Result<> check_live_data(const LiveRecords& live, Store& store, const GoneBeforeTakeOver& gone) {
  for (const auto& [name, map] : live.maps) {
    const Revision named = map.record.named == absent ? map.revision : map.record.named;
    if (gone.has(map.record.folder, named, map.record.imported_ms)) continue;
    TRY(unless_archived(check_copied_map(store, map.record.folder)));
  }
  for (const auto& [name, set] : live.region_sets) {
    const std::string& id = set.record.upload_id;
    if (gone.has(upload_folder(id), set.revision, set.record.stored_ms)) continue;
    TRY(check_copied_set(store, set.record));
  }
  std::set<std::string> maps_seen;
  for (const auto& [name, map] : live.maps) maps_seen.insert(map.record.folder);
  for (const auto& [id, job] : live.pending) TRY(check_inputs(store, job, gone, maps_seen));
  for (const auto& [id, item] : live.trash) {
    // Such a map may have been deleted since the take-over. Its import tells its age.
    const Revision made = std::min(item.created, item.record.map.accepted);
    if (item.record.due_clock_ms <= live.clock.record.clock_ms ||
        gone.has(item.record.folder, made,
                 std::max(item.record.map.imported_ms, item.record.region_set.stored_ms)))
      continue;
    TRY(unless_archived(item.record.is_map() ? check_copied_map(store, item.record.folder)
                                             : check_copied_set(store, item.record.region_set)));
  }
  return {};
}

// There may be millions, so a check that fails does not begin again with the first.
Result<> check_results(KeyValue& ledger, Store& store, const GoneBeforeTakeOver& gone,
                       uint64_t clock_ms, std::string& last_checked) {
  const auto check = [&](const Entry& entry) -> Result<> {
    const auto stored = decode_record<JobRecord>(entry);
    if (!stored) return {};
    const JobRecord& job = stored->record;
    if (job.state != JobState::done || (job.expired && job.due_clock_ms <= clock_ms) ||
        gone.has(result_folder(job.id, job.attempt), entry.created, job.ended_ms))
      return {};
    return unless_archived(check_copied_result(store, job));
  };
  while (true) {
    const Read page{
        .key = keys::ended, .prefix = true, .after = last_checked, .limit = jobs_per_page};
    TRY_ASSIGN(const Answer answer, ledger.transact({.reads = {page}, .may_be_slow = true}));
    const std::vector<Entry>& entries = answer.found.front();
    FirstError error;
    in_parallel(store.puts_at_once(), entries.size(), [&](const auto& next) {
      for (auto i = next(); i && !error.failed(); i = next()) error.note(check(entries[*i]));
    });
    TRY(error.result());
    if (entries.size() < page.limit) return {};
    last_checked = entries.back().key;
  }
}

}  // namespace

// One page of the ended jobs will do, since a move with the upgrade is later than them all.
Result<bool> was_ever_moved(KeyValue& ledger, ClusterStore& store) {
  TRY_ASSIGN(const LiveRecords live, read_live(ledger));
  const Read page{.key = keys::ended, .prefix = true, .limit = jobs_per_page};
  TRY_ASSIGN(const Answer ended, ledger.transact({.reads = {page}, .may_be_slow = true}));
  std::vector<int64_t> times_ms;
  for (const auto& [name, map] : live.maps) times_ms.push_back(map.record.imported_ms);
  for (const auto& [name, set] : live.region_sets) times_ms.push_back(set.record.stored_ms);
  for (const auto& [id, job] : live.pending) times_ms.push_back(job.record.submitted_ms);
  for (const auto& [id, item] : live.trash) times_ms.push_back(item.record.deleted_ms);
  for (const Entry& entry : ended.found.front()) {
    if (const auto job = decode_record<JobRecord>(entry)) times_ms.push_back(job->record.ended_ms);
  }
  return times_ms.empty() ? false : store.was_made_after(std::ranges::min(times_ms));
}

Result<> check_copy_is_complete(KeyValue& ledger, Store& store, bool is_upgrade,
                                std::string& last_checked) {
  const auto taken_over =
      is_upgrade ? read_take_over_of_0_2_0(store) : read_last_take_over(ledger, store);
  Result<> whole = taken_over.and_then([&](const auto& gone) -> Result<> {
    TRY_ASSIGN(const LiveRecords live, read_live(ledger));
    TRY(check_live_data(live, store, gone));
    return check_results(ledger, store, gone, live.clock.record.clock_ms, last_checked);
  });
  if (whole || whole.error().problem != Problem::damaged) return whole;
  return fail(Problem::conflict,
              "This node's store is an incomplete copy of the cluster's; finish copying it. If the "
              "original lacks this too, restore the ledger and let it take over the copy. {}",
              whole.error().message);
}

}  // namespace patchcensus
