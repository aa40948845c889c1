#include "control/proof/moved_store.h"

#include <limits>
#include <set>

#include "control/garbage/hold.h"
#include "control/store_layout.h"
#include "control/whole.h"
#include "ledger/keys.h"
#include "ledger/live_records.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr uint32_t jobs_per_page = 512;

// An object that may not be read, such as an archived one, is there.
template <class T>
Result<> unless_denied(const Result<T>& outcome) {
  if (outcome || outcome.error().problem == Problem::denied) return {};
  return fail(outcome.error());
}

// A restored ledger may name what had been collected since its backup. No copy can have that.
struct GoneBeforeTakeOver {
  std::set<std::string> present;
  Revision first_later = absent;  // A record from then on is newer than the take-over.

  [[nodiscard]] bool has(const std::string& folder, Revision created) const {
    const std::string outermost = folder.substr(0, folder.find('/', folder.find('/') + 1));
    return created < first_later && !present.contains(outermost);
  }
};

Result<GoneBeforeTakeOver> read_last_take_over(KeyValue& ledger, Store& store) {
  TRY_ASSIGN(auto held, read_held(store));
  if (!held) return {};
  TRY_ASSIGN(const auto entry, ledger.get(keys::hold));
  const auto hold = decode_record<HoldRecord>(entry.value_or(Entry()));
  const bool is_noted = hold && hold->record.take_over_id == held->take_over_id;
  return GoneBeforeTakeOver{std::move(held->folders),
                            is_noted ? hold->revision : std::numeric_limits<Revision>::max()};
}

// Nothing says which files an import's upload had, so only its folder is looked for.
Result<> check_inputs(Store& store, const Stored<JobRecord>& pending,
                      const GoneBeforeTakeOver& gone, std::set<std::string>& maps_seen) {
  const JobRecord& job = pending.record;
  if (job.cancelled) return {};
  for (const std::string& key : {job.regions_key, job.request_key}) {
    if (key.empty() || gone.has(key, pending.created)) continue;
    TRY(check_present(store, key.substr(0, key.rfind('/') + 1), {key}));
  }
  for (const BoundMap& map : job.maps) {
    if (gone.has(map.folder, pending.created) || !maps_seen.insert(map.folder).second) continue;
    TRY(unless_denied(read_whole_map(store, map.folder)));
  }
  if (job.upload_bytes == 0 || gone.has(job.input_folder, pending.created)) return {};
  TRY_ASSIGN(const auto files, store.list(job.input_folder));
  if (!files.empty()) return {};
  return fail(Problem::damaged, "The upload {} of the job {} is missing.", job.input_folder,
              job.id);
}

Result<> check_live_data(KeyValue& ledger, Store& store, const GoneBeforeTakeOver& gone) {
  TRY_ASSIGN(const auto entries, ledger.list(keys::live));
  LiveRecords live;
  for (const Entry& entry : entries) live.put(entry);
  for (const auto& [name, map] : live.maps) {
    const Revision named = map.record.named == absent ? map.revision : map.record.named;
    if (gone.has(map.record.folder, named)) continue;
    TRY(unless_denied(read_whole_map(store, map.record.folder)));
  }
  for (const auto& [name, set] : live.region_sets) {
    const std::string& id = set.record.upload_id;
    if (gone.has(upload_folder(id), set.revision)) continue;
    TRY(check_present(store, upload_folder(id), {geojson_key(id)}));
  }
  std::set<std::string> maps_seen;
  for (const auto& [name, map] : live.maps) maps_seen.insert(map.record.folder);
  for (const auto& [id, job] : live.pending) TRY(check_inputs(store, job, gone, maps_seen));
  for (const auto& [id, item] : live.trash) {
    // Such a map may have been deleted since the take-over. Its import tells its age.
    const Revision made = std::min(item.created, item.record.map.accepted);
    if (item.record.due_clock_ms <= live.clock.record.clock_ms ||
        gone.has(item.record.folder, made))
      continue;
    TRY(unless_denied(check_whole(store, item.record)));
  }
  return {};
}

// There may be millions, so they share one listing. One that it lacks may just be newer.
Result<> check_results(KeyValue& ledger, Store& store, const GoneBeforeTakeOver& gone) {
  TRY_ASSIGN(const auto ids, store.list_folders(results_area));
  const std::set<std::string> listed(ids.begin(), ids.end());
  Read page{.key = keys::ended, .prefix = true, .limit = jobs_per_page};
  while (true) {
    TRY_ASSIGN(const Answer answer, ledger.transact({.reads = {page}, .may_be_slow = true}));
    const std::vector<Entry>& entries = answer.found.front();
    for (const Entry& entry : entries) {
      const auto stored = decode_record<JobRecord>(entry);
      if (!stored || listed.contains(stored->record.id)) continue;
      const JobRecord& job = stored->record;
      const std::string folder = result_folder(job.id, job.attempt);
      if (job.state != JobState::done || job.expired || gone.has(folder, entry.created)) continue;
      TRY(check_whole(store, folder, {}, {}));
    }
    if (entries.size() < page.limit) return {};
    page.after = entries.back().key;
  }
}

}  // namespace

Result<> check_copy_is_complete(KeyValue& ledger, Store& store) {
  Result<> whole = read_last_take_over(ledger, store).and_then([&](const auto& gone) -> Result<> {
    TRY(check_results(ledger, store, gone));
    return check_live_data(ledger, store, gone);
  });
  if (whole || whole.error().problem != Problem::damaged) return whole;
  return fail(Problem::conflict,
              "This node's store is an incomplete copy of the cluster's; finish copying it. If the "
              "original lacks this too, restore the ledger and let it take over the copy. {}",
              whole.error().message);
}

}  // namespace patchcensus
