#include "control/proof/moved_store.h"

#include <set>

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

Result<> check_live_data(KeyValue& ledger, Store& store) {
  TRY_ASSIGN(const auto entries, ledger.list(keys::live));
  LiveRecords live;
  for (const Entry& entry : entries) live.put(entry);
  for (const auto& [name, map] : live.maps)
    TRY(unless_denied(read_whole_map(store, map.record.folder)));
  for (const auto& [name, set] : live.region_sets) {
    const std::string& id = set.record.upload_id;
    TRY(check_present(store, upload_folder(id), {geojson_key(id)}));
  }
  for (const auto& [id, item] : live.trash) {
    if (item.record.due_clock_ms > live.clock.record.clock_ms)
      TRY(unless_denied(check_whole(store, item.record)));
  }
  return {};
}

// There may be millions, so they share one listing. One that it lacks may just be newer.
Result<> check_results(KeyValue& ledger, Store& store) {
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
      if (job.state != JobState::done || job.expired) continue;
      TRY(check_whole(store, result_folder(job.id, job.attempt), {}, {}));
    }
    if (entries.size() < page.limit) return {};
    page.after = entries.back().key;
  }
}

}  // namespace

Result<> check_copy_is_complete(KeyValue& ledger, Store& store) {
  Result<> whole =
      check_results(ledger, store).and_then([&] { return check_live_data(ledger, store); });
  if (whole || whole.error().problem != Problem::damaged) return whole;
  return fail(Problem::conflict,
              "This node's store is an incomplete copy of the cluster's; finish copying it. If the "
              "original lacks this too, restore the ledger and let it take over the copy. {}",
              whole.error().message);
}

}  // namespace patchcensus
