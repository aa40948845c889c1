#include "control/garbage/tombstones.h"

#include "control/store_layout.h"
#include "ledger/keys.h"

namespace patchcensus {
namespace {

Put entry_in_trash(const Context& context, const std::string& id, TrashRecord trash) {
  trash.due_clock_ms = end_of_trash_time(context.settings, context.live().clock.record.clock_ms);
  trash.deleted_ms = context.surroundings.wall_clock_ms();
  trash.generation = context.live().generation;
  return {keys::trash + id, encode_record(trash)};
}

}  // namespace

Result<Stored<ClockRecord>> read_clock(KeyValue& ledger) {
  TRY_ASSIGN(const auto entry, ledger.get(keys::clock));
  return decode_record<ClockRecord>(entry.value_or(Entry{keys::clock}));
}

Condition clock_is_unmoved(const LiveRecords& live) {
  return {keys::clock, live.clock.revision};
}

// The clock's last step may be a whole step ago, so one is added and nothing goes early.
uint64_t end_of_trash_time(const ControlSettings& settings, uint64_t clock_ms) {
  return clock_ms + (settings.trash_expiry + settings.clock_step()) / std::chrono::milliseconds(1);
}

Put tombstone_of(const Context& context, const MapRecord& map) {
  return entry_in_trash(context, map.version, {.folder = map.folder, .map = map});
}

Put tombstone_of(const Context& context, const RegionSetRecord& set) {
  return entry_in_trash(context, set.upload_id,
                        {.folder = upload_folder(set.upload_id), .region_set = set});
}

std::vector<std::string> uploads_of(const JobRecord& job) {
  std::vector<std::string> ids;
  for (const std::string& path : {job.input_folder, job.regions_key, job.request_key}) {
    if (!path.starts_with(uploads_area)) continue;
    const std::string rest = path.substr(uploads_area.size());
    ids.push_back(rest.substr(0, rest.find('/')));
  }
  return ids;
}

Put tombstone_of_upload(const std::string& upload_id, uint64_t due_clock_ms,
                        const std::string& user) {
  return {keys::closed + upload_id,
          encode_record(ClosedUploadRecord{upload_id, due_clock_ms, user})};
}

std::string key_of_requests_tombstone(const JobRecord& job) {
  const std::vector<std::string> uploads = uploads_of({.request_key = job.request_key});
  return keys::closed + (uploads.empty() ? "" : uploads.front());
}

bool is_upload_kept(const Entry& tombstone, uint64_t clock_ms) {
  const auto closed = decode_record<ClosedUploadRecord>(tombstone);
  return closed && !closed->record.purged && clock_ms < closed->record.due_clock_ms;
}

Transaction closing_of_upload(const LiveRecords& live, const std::string& upload_id,
                              Revision revision) {
  Transaction closing = removal_of(keys::uploads + upload_id, revision);
  closing.puts.push_back(tombstone_of_upload(upload_id, live.clock.record.clock_ms));
  return closing;
}

}  // namespace patchcensus
