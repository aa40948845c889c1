#include "control/garbage.h"

#include "control/store_layout.h"
#include "ledger/keys.h"
#include "ledger/mirror.h"

namespace patchcensus {
namespace {

constexpr Duration brief_upload_expiry = std::chrono::minutes(15);

// Not the mirror, which mixes a poll with later writes and so is no one moment's truth.
Result<LiveRecords> read_live_records(KeyValue& ledger) {
  TRY_ASSIGN(const auto entries, ledger.list(keys::live));
  LiveRecords live;
  for (const Entry& entry : entries) live.put(entry);
  if (!live.undecodable.empty()) return fail(live.undecodable.begin()->second);
  return live;
}

Result<> close_old_uploads(KeyValue& ledger, const LiveRecords& live, Duration expiry) {
  for (const auto& [id, upload] : live.uploads) {
    const Duration span = upload.record.is_brief ? std::min(expiry, brief_upload_expiry) : expiry;
    if (!has_passed(span, upload.record.begun_clock_ms, live.clock.record.clock_ms)) continue;
    TRY(ledger.transact(removal_of(keys::uploads + id, upload.revision)));
  }
  return {};
}

// The folder in which the job has something worth keeping, or an empty string.
Result<std::string> folder_to_keep(const Suspect& suspect, Stored<JobRecord> job,
                                   const Survey& survey, KeyValue& ledger, Duration expiry) {
  JobRecord& record = job.record;
  if (record.state != JobState::done) return "";
  if (suspect.area == maps_area) {
    const std::string folder = map_folder(record.id, record.attempt);
    return survey.folders_in_use.contains(folder) ? folder : "";
  }
  if (!record.expired && has_passed(expiry, record.ended_clock_ms, survey.clock_ms)) {
    record.expired = true;
    const std::string key = keys::ended + record.id;
    TRY_ASSIGN(const Answer answer, ledger.transact({.conditions = {{key, job.revision}},
                                                     .puts = {{key, encode_record(record)}}}));
    record.expired = answer.held;
  }
  return record.expired ? "" : result_folder(record.id, record.attempt);
}

Result<> add_keys_below(Store& store, const std::string& folder, std::vector<std::string>& keys) {
  TRY_ASSIGN(auto objects, store.list(folder));
  for (ObjectInfo& object : objects) keys.push_back(std::move(object.key));
  return {};
}

}  // namespace

bool has_passed(Duration span, uint64_t since_clock_ms, uint64_t clock_ms) {
  const auto span_ms = std::chrono::duration_cast<std::chrono::milliseconds>(span).count();
  return clock_ms >= since_clock_ms + static_cast<uint64_t>(span_ms);
}

Result<Survey> survey(KeyValue& ledger, Store& store, Duration upload_expiry) {
  Survey found;
  for (const std::string& area : {results_area, uploads_area, maps_area}) {
    TRY_ASSIGN(const auto ids, store.list_folders(area));
    for (const std::string& id : ids) found.suspects.push_back({area, id});
  }
  TRY_ASSIGN(const LiveRecords live, read_live_records(ledger));
  found.clock_ms = live.clock.record.clock_ms;
  for (const auto& [name, map] : live.maps) found.folders_in_use.insert(map.record.folder);
  for (const auto& [name, set] : live.region_sets) {
    found.folders_in_use.insert(upload_folder(set.record.upload_id));
  }
  for (const auto& [id, job] : live.pending) {
    const std::string& regions = job.record.regions_key;
    found.folders_in_use.insert(
        {job.record.input_folder, regions.substr(0, regions.rfind('/') + 1)});
  }
  for (const auto& [id, upload] : live.uploads) found.folders_in_use.insert(upload_folder(id));
  std::erase_if(found.suspects, [&](const Suspect& suspect) {
    return suspect.area == uploads_area ? found.folders_in_use.contains(upload_folder(suspect.id))
                                        : live.pending.contains(suspect.id);
  });
  TRY(close_old_uploads(ledger, live, upload_expiry));
  return found;
}

Result<std::vector<std::string>> garbage_of(const Suspect& suspect, const Survey& survey,
                                            KeyValue& ledger, Store& store,
                                            Duration result_expiry) {
  const std::string folder = suspect.area + suspect.id + "/";
  std::vector<std::string> keys;
  if (suspect.area == uploads_area) {
    TRY(add_keys_below(store, folder, keys));
    return keys;
  }
  TRY_ASSIGN(const auto entry, ledger.get(keys::ended + suspect.id));
  if (!entry) return keys;
  TRY_ASSIGN(const auto job, decode_record<JobRecord>(*entry));
  TRY_ASSIGN(const std::string kept, folder_to_keep(suspect, job, survey, ledger, result_expiry));
  TRY_ASSIGN(const auto attempts, store.list_folders(folder));
  for (const std::string& attempt : attempts) {
    if (folder + attempt + "/" != kept) TRY(add_keys_below(store, folder + attempt + "/", keys));
  }
  return keys;
}

}  // namespace patchcensus
