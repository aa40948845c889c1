#include "ledger/records.h"

#include <nlohmann/json.hpp>

#include "base/bytes.h"

namespace patchcensus {

// A missing field takes its default and an unknown one is ignored, so adding one needs no new tag.
constexpr FormatTag record_tag = "PCrec002";

// But a field must not be ignored if it withholds a right, or changes what the record means.
// Releases up to 0.3.0 refuse this tag.
constexpr FormatTag restricted_tag = "PCrec003";

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Error, problem, message)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Shape, cols, rows)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(GroundUnits, area_m2, length_m,
                                                most_length_per_area)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LonLatGrid, radius_m, flattening, top_deg,
                                                row_step_deg, col_step_deg)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Distortion, area, length, unevenness)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(CellSize, width_m, height_m, known, ground)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Activity, progress, waiting_for, age_ms,
                                                source_outage_ms, stuck_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(BoundMap, name, version, folder)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    JobRecord, id, user, kind, analysis, maps, outputs, map_name, request, request_key,
    request_omits, submitted_ms, input_folder, replaces, driver, takeovers, state, ended_ms,
    ended_clock_ms, attempt, expired, due_clock_ms, error, cancelled, retry_key, upload_bytes,
    regions_key, paged_set, crashes, reserved_bytes, if_revision, free_since, crash_ids,
    passed_deadline, stored_upload_bytes, has_layers, further_regions_keys, further_inputs,
    admitted_by, is_private, is_by_admin, inputs)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ListedIndex, kind, folder, recipe, covers, maps,
                                                size_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DeclaredSet, name, field, private_to)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Indexing, is_wanted, series, legends, sets, listed,
                                                due_clock_ms, setbacks, times_wrong)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MapRecord, name, owner, version, folder, shape,
                                                cell, transform, lon_lat, size_bytes, imported_ms,
                                                accepted, legend, generation, named, wraps,
                                                turn_cols, has_current_grid, shown, is_cylindrical,
                                                spacing, distortion, has_judged_codes,
                                                may_have_codes_in_doubt, indexing)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RegionSetRecord, name, owner, upload_id, features,
                                                size_bytes, checksum, stored_ms, is_paged,
                                                generation, is_private)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TokenLimits, maps, region_sets, queries_per_second)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TokenRecord, id, user, role, created_ms, limits,
                                                expires_ms, due_on_nodes, is_disputed, expired,
                                                due_clock_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Used, queries, jobs, core_microseconds, sent_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(UsageRecord, users, last_batches)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(UploadRecord, user, begun_clock_ms, is_brief,
                                                upload_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TrashRecord, folder, due_clock_ms, deleted_ms, map,
                                                region_set, purged, generation, lacks_objects)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClosedUploadRecord, upload_id, due_clock_ms, user,
                                                purged)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HoldRecord, take_over_id, until_clock_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(GarbageRecord, node, folders)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(StampRecord, key, generation, store, last_move)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RetryRecord, job_id, request_hash, ordered_hash)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ReceiptRecord, request_hash, made_clock_ms,
                                                generation, if_revision)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FreedRecord, made_clock_ms, generation)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Setback, deaths, out_of_memory, most_work_done,
                                                stall_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HeartbeatRecord, running, parts, setbacks,
                                                isolating, uses_much_memory, store_silence_ms,
                                                offers_queue)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClockRecord, clock_ms, steps_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PurgesRecord, ids)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MarkedRecord, revision)

namespace {

// The library would cast it without asking whether it fits.
bool has_float_for_integer(const nlohmann::json& given, const nlohmann::json& usual) {
  if (!usual.is_object()) return given.is_number_float() && !usual.is_number_float();
  for (const auto& [name, field] : usual.items()) {
    if (given.contains(name) && has_float_for_integer(given[name], field)) return true;
  }
  return false;
}

bool is_restricted(const auto& /*record*/) {
  return false;
}

bool is_restricted(const TokenRecord& token) {
  return token.role == Role::query || token.expires_ms != 0 || token.limits.queries_per_second > 0;
}

bool is_restricted(const JobRecord& job) {
  // 0.3.0 checks the request of a pending census, but not that of an import.
  const bool means_more = !job.further_inputs.empty() || !job.paged_set.empty() ||
                          !job.further_regions_keys.empty() || job.kind == JobKind::import;
  return job.is_private || job.has_layers || (job.state == JobState::pending && means_more);
}

bool is_restricted(const RegionSetRecord& set) {
  return set.is_private;
}

bool is_restricted(const TrashRecord& item) {
  return is_restricted(item.region_set);
}

}  // namespace

template <class Record>
std::string encode_record(const Record& record) {
  // An error's sentence may quote bytes from a damaged file.
  const auto invalid_text = nlohmann::json::error_handler_t::replace;
  return seal(is_restricted(record) ? restricted_tag : record_tag,
              nlohmann::json(record).dump(-1, ' ', false, invalid_text));
}

template <class Record>
Result<Stored<Record>> decode_record(const Entry& entry) {
  const auto body =
      unseal(entry.value.starts_with(restricted_tag) ? restricted_tag : record_tag, entry.value);
  if (!body) {
    return fail(Problem::damaged, "The ledger's record {} {}; restore a backup.", entry.key,
                body.error().message);
  }
  const auto malformed = [&] {
    return fail(Problem::damaged, "The ledger's record {} is malformed; restore a backup.",
                entry.key);
  };
  try {
    static const nlohmann::json usual = Record();
    const auto given = nlohmann::json::parse(*body);
    if (has_float_for_integer(given, usual)) return malformed();
    return Stored<Record>{given.get<Record>(), entry.revision, entry.created};
  } catch (const nlohmann::json::exception&) {
    return malformed();
  }
}

#define RECORD(Record)                               \
  template std::string encode_record(const Record&); \
  template Result<Stored<Record>> decode_record(const Entry&);
RECORD(JobRecord)
RECORD(MapRecord)
RECORD(RegionSetRecord)
RECORD(TokenRecord)
RECORD(UsageRecord)
RECORD(UploadRecord)
RECORD(TrashRecord)
RECORD(ClosedUploadRecord)
RECORD(HoldRecord)
RECORD(GarbageRecord)
RECORD(StampRecord)
RECORD(RetryRecord)
RECORD(ReceiptRecord)
RECORD(FreedRecord)
RECORD(HeartbeatRecord)
RECORD(ClockRecord)
RECORD(PurgesRecord)
RECORD(MarkedRecord)

}  // namespace patchcensus
