#include "control/garbage/garbage.h"

#include "control/garbage/hold.h"
#include "control/garbage/kept_folders.h"
#include "control/garbage/tombstones.h"
#include "control/store_layout.h"
#include "ledger/keys.h"

namespace patchcensus {
namespace {

constexpr Duration brief_upload_expiry = std::chrono::minutes(15);

// Not the mirror, which mixes a poll with later writes and so is no one moment's truth.
Result<LiveRecords> read_live_records(KeyValue& ledger, Revision& last_change) {
  TRY_ASSIGN(const auto entries, ledger.list(keys::live));
  LiveRecords live;
  for (const Entry& entry : entries) {
    live.put(entry);
    if (entry.key != keys::clock && entry.key != keys::marked &&
        !entry.key.starts_with(keys::heartbeats))
      last_change = std::max(last_change, entry.revision);
  }
  if (!live.undecodable.empty()) return fail(live.undecodable.begin()->second.record);
  return live;
}

Result<> close_old_uploads(KeyValue& ledger, const LiveRecords& live, const Inventory& inventory,
                           const ControlSettings& settings) {
  for (const auto& [id, upload] : live.uploads) {
    const uint64_t begun_ms = upload.record.begun_clock_ms;
    if (!has_passed(settings.upload_expiry, inventory.latest_moment_of(begun_ms),
                    inventory.clock_ms) &&
        !(upload.record.is_brief && has_passed(brief_upload_expiry, begun_ms, inventory.clock_ms)))
      continue;
    TRY(ledger.transact(closing_of_upload(live, id, upload.revision)));
  }
  return {};
}

uint64_t expiry_of(const JobRecord& job, const Inventory& inventory,
                   const ControlSettings& settings) {
  return inventory.latest_moment_of(job.ended_clock_ms) +
         settings.result_expiry / std::chrono::milliseconds(1);
}

Result<> expire_if_old(Stored<JobRecord> job, const Inventory& inventory, KeyValue& ledger,
                       const ControlSettings& settings) {
  JobRecord& record = job.record;
  if (record.state != JobState::done || record.expired ||
      inventory.clock_ms < expiry_of(record, inventory, settings))
    return {};
  // A long round's inventory may be hours old, and the time in the trash counts from now.
  TRY_ASSIGN(const auto now, read_clock(ledger));
  record.expired = true;
  record.due_clock_ms = end_of_trash_time(settings, now.record.clock_ms);
  const std::string key = keys::ended + record.id;
  TRY(ledger.transact({.conditions = {{key, job.revision}, {keys::clock, now.revision}},
                       .puts = {{key, encode_record(record)}}}));
  return {};
}

// A backup may show a job as pending, so a deleted map's time in the trash must not run while a job
// is bound to it. The clock is a condition, since an item that has once been due must stay so.
Result<> prolong_maps_in_use(KeyValue& ledger, const LiveRecords& live,
                             const ControlSettings& settings) {
  std::set<std::string> versions;
  for (const auto& [id, job] : live.pending) {
    if (job.record.kind == JobKind::index) continue;
    for (const BoundMap& map : job.record.maps) versions.insert(map.version);
    if (!job.record.paged_set.empty()) versions.insert(job.record.paged_set);
    for (const BoundMap& map : job.record.further_inputs) versions.insert(map.version);
  }
  const uint64_t clock_ms = live.clock.record.clock_ms;
  const uint64_t due_clock_ms = end_of_trash_time(settings, clock_ms);
  for (const std::string& version : versions) {
    const auto* item = find_in(live.trash, version);
    if (!item || item->record.due_clock_ms <= clock_ms) continue;
    if (item->record.due_clock_ms >= due_clock_ms) continue;
    TrashRecord prolonged = item->record;
    prolonged.due_clock_ms = due_clock_ms;
    const std::string key = keys::trash + version;
    TRY(ledger.transact({.conditions = {{key, item->revision}, clock_is_unmoved(live)},
                         .puts = {{key, encode_record(prolonged)}}}));
  }
  return {};
}

void note_uses(const LiveRecords& live, Inventory& inventory) {
  std::set<std::string>& in_use = inventory.folders_in_use;
  for (const auto& [name, map] : live.maps) {
    in_use.insert(map.record.folder);
    for (const ListedIndex& index : map.record.indexing.listed)
      inventory.listed_indexes.insert(index.folder);
  }
  for (const auto& [name, set] : live.region_sets)
    in_use.insert(upload_folder(set.record.upload_id));
  for (const auto& [id, upload] : live.uploads) in_use.insert(upload_folder(id));
  for (const auto& [id, job] : live.pending) {
    if (job.record.kind == JobKind::import)
      inventory.keys_being_imported.insert(keys::maps + job.record.map_name);
    if (job.record.kind == JobKind::index) continue;  // It gives up a map that has lost its name.
    for (const BoundMap& map : job.record.maps) in_use.insert(map.folder);
    for (const BoundMap& map : job.record.further_inputs) in_use.insert(map.folder);
    if (!job.record.paged_set.empty()) in_use.insert(upload_folder(job.record.paged_set));
    for (const std::string& upload : uploads_of(job.record)) in_use.insert(upload_folder(upload));
  }
  for (const auto& [id, item] : live.trash) {
    if (inventory.clock_ms < item.record.due_clock_ms) {
      in_use.insert(item.record.folder);
    } else {
      inventory.due_trash[id] = item;
    }
  }
}

// A report that cannot be read confirms nothing. If it is this node's, the round replaces it.
Result<> read_reports(KeyValue& ledger, const std::string& own_name, Inventory& inventory) {
  TRY_ASSIGN(const auto entries, ledger.list(keys::garbage));
  for (const Entry& entry : entries) {
    auto report = decode_record<GarbageRecord>(entry);
    if (!report) continue;
    (report->record.node == own_name ? inventory.reported_here : inventory.reported_by_others)
        .merge(report->record.folders);
  }
  return {};
}

bool is_held(const Suspect& suspect, const Inventory& inventory) {
  return inventory.held_folders.contains(suspect.name());
}

Result<Finding> closed_upload(const Suspect& suspect, const Inventory& inventory,
                              KeyValue& ledger) {
  const std::string& id = suspect.id;
  TRY_ASSIGN(const auto entry, ledger.get(keys::closed + id));
  if (!entry) return {};
  TRY_ASSIGN(const auto closed, decode_record<ClosedUploadRecord>(*entry));
  if (closed.record.upload_id != id) return {};
  Finding found{.due_clock_ms = closed.record.due_clock_ms};
  if (inventory.clock_ms >= found.due_clock_ms &&
      (closed.record.purged || !is_held(suspect, inventory)))
    found.dead_folders.push_back(upload_folder(id));
  return found;
}

Result<Finding> dead_attempts(const Suspect& suspect, const Inventory& inventory, KeyValue& ledger,
                              Store& store, const ControlSettings& settings) {
  TRY_ASSIGN(const auto entry, ledger.get(keys::ended + suspect.id));
  if (!entry) return {};
  TRY_ASSIGN(const auto stored, decode_record<JobRecord>(*entry));
  const JobRecord& job = stored.record;
  if (job.id != suspect.id || job.state == JobState::pending) return {};
  const bool is_result = suspect.area == results_area;
  if (is_result) TRY(expire_if_old(stored, inventory, ledger, settings));
  if (is_held(suspect, inventory) && !job.is_purged()) return Finding{.due_clock_ms = 0};
  const bool winner_is_dead = is_result && job.expired && inventory.clock_ms >= job.due_clock_ms;

  const std::string winner = suspect.folder() + job.attempt + "/";
  Finding found;
  TRY_ASSIGN(found.dead_folders, list_attempt_folders(store, suspect));
  if (found.dead_folders.empty()) TRY(store.remove_markers(suspect.folder()));
  if (!winner_is_dead) std::erase(found.dead_folders, winner);
  if (is_result && job.state == JobState::done && !winner_is_dead)
    found.due_clock_ms = job.expired ? job.due_clock_ms : expiry_of(job, inventory, settings);
  return found;
}

Result<Finding> unlisted_indexes(const Suspect& job, const Inventory& inventory, Store& store) {
  TRY_ASSIGN(const auto attempts, store.list_folders(job.folder()));
  if (attempts.empty()) TRY(store.remove_markers(job.folder()));
  Finding found;
  for (const std::string& attempt : attempts) {
    std::string folder = index_folder(job.id, attempt);
    if (!is_an_id(attempt) || inventory.listed_indexes.contains(folder)) continue;
    found.dead_folders.push_back(std::move(folder));
    found.due_clock_ms = 0;
  }
  return found;
}

// `found` has what the store holds.
Result<Inventory> add_the_ledgers_part(Inventory found, KeyValue& ledger,
                                       const ControlSettings& settings) {
  TRY(read_reports(ledger, settings.node_name, found));
  TRY_ASSIGN(const LiveRecords live, read_live_records(ledger, found.last_change));
  found.clock_ms = live.clock.record.clock_ms;
  found.steps_ms = live.clock.record.steps_ms;
  found.steps_ms[settings.clock_step() / std::chrono::milliseconds(1)] = UINT64_MAX;
  note_uses(live, found);
  found.purged_ids = {live.purges.record.ids.begin(), live.purges.record.ids.end()};
  std::erase_if(found.suspects, [&](const Suspect& suspect) {
    return suspect.area == uploads_area ? found.folders_in_use.contains(upload_folder(suspect.id))
                                        : live.pending.contains(suspect.id);
  });
  TRY(close_old_uploads(ledger, live, found, settings));
  TRY(prolong_maps_in_use(ledger, live, settings));
  return found;
}

}  // namespace

uint64_t Inventory::latest_moment_of(uint64_t reading_ms) const {
  uint64_t longest_ms = 0;
  for (const auto& [step_ms, last_reading_ms] : steps_ms) {
    if (last_reading_ms > reading_ms) longest_ms = step_ms;
  }
  return reading_ms + longest_ms;
}

bool has_passed(Duration span, uint64_t since_clock_ms, uint64_t clock_ms) {
  const auto span_ms = std::chrono::duration_cast<std::chrono::milliseconds>(span).count();
  return clock_ms >= since_clock_ms + static_cast<uint64_t>(span_ms);
}

Result<Inventory> take_inventory(KeyValue& ledger, Store& store, const ControlSettings& settings) {
  Inventory found;
  TRY_ASSIGN(found.suspects, list_suspects(store));
  std::ranges::move(list_index_jobs(store), std::back_inserter(found.suspects));
  TRY_ASSIGN(found.kept_folders, read_kept_folders(store));
  TRY_ASSIGN(found.held_folders, folders_on_hold(ledger, store, settings));
  return add_the_ledgers_part(std::move(found), ledger, settings);
}

Result<Inventory> update_inventory(const Inventory& earlier, KeyValue& ledger,
                                   const ControlSettings& settings) {
  return add_the_ledgers_part({.suspects = earlier.suspects,
                               .kept_folders = earlier.kept_folders,
                               .held_folders = earlier.held_folders},
                              ledger, settings);
}

Result<Finding> examine(const Suspect& suspect, const Inventory& inventory, KeyValue& ledger,
                        Store& store, const ControlSettings& settings) {
  if (suspect.area == indexes_area) return unlisted_indexes(suspect, inventory, store);
  TRY_ASSIGN(Finding found, suspect.area == uploads_area
                                ? closed_upload(suspect, inventory, ledger)
                                : dead_attempts(suspect, inventory, ledger, store, settings));
  std::vector<std::string>& dead = found.dead_folders;
  std::erase_if(dead, [&](const auto& folder) { return inventory.kept_folders.contains(folder); });
  const auto* item = find_in(inventory.due_trash, suspect.id);
  if (item && item->record.folder.starts_with(suspect.folder()) &&
      (item->record.purged || !is_held(suspect, inventory))) {
    dead.push_back(item->record.folder);
  }
  if (!dead.empty()) found.due_clock_ms = 0;
  std::erase_if(dead,
                [&](const auto& folder) { return inventory.folders_in_use.contains(folder); });
  return found;
}

}  // namespace patchcensus
