#include "control/scheduling/ending.h"

#include "control/admission/saved_legends.h"
#include "control/freed_names.h"
#include "control/garbage/tombstones.h"
#include "control/indexes/listing.h"
#include "control/maps.h"
#include "ledger/keys.h"

namespace patchcensus {
namespace {

// A reason may quote what a user sent, and the record must stay small.
constexpr size_t max_reason_bytes = 1 << 10;

Transaction ending(const Context& context, JobRecord ended, Revision fence) {
  ended.ended_ms = context.surroundings.wall_clock_ms();
  ended.ended_clock_ms = context.live().clock.record.clock_ms;
  Transaction transaction{
      .conditions = {{keys::pending + ended.id, fence}, clock_is_unmoved(context.live())},
      .puts = {{keys::ended + ended.id, encode_record(ended)}},
      .may_be_batched = ended.kind != JobKind::import && ended.kind != JobKind::index};
  remove_live(transaction, keys::pending + ended.id);
  for (const std::string& upload_id : uploads_of(ended)) {
    transaction.puts.push_back(tombstone_of_upload(
        upload_id, end_of_trash_time(context.settings, ended.ended_clock_ms), ended.user));
  }
  return transaction;
}

Result<> check_stayed_free(const Stored<JobRecord>& import, const std::optional<Entry>& freed) {
  const JobRecord& job = import.record;
  if (job.if_revision != absent) return {};
  if (freed && freed->revision > import.created) return changed_meanwhile(job.map_name);
  return check_free_since(job.map_name, freed, job.free_since);
}

// A restored map has no `accepted`. Its name was free until then, so its key is as old as that.
Result<> check_not_overtaken(const Stored<MapRecord>& holder, const Stored<JobRecord>& import) {
  const bool was_restored = holder.record.accepted == MapRecord().accepted;
  if ((was_restored ? holder.created : holder.record.accepted) < import.created) return {};
  return fail(Problem::conflict,
              "A later request gave the name {} to the version {}, which stays; import again to "
              "replace it.",
              holder.record.name, holder.record.version);
}

}  // namespace

const MapRecord* record_of_version(const LiveRecords& live, const std::string& version) {
  for (const auto& [name, map] : live.maps) {
    if (map.record.version == version) return &map.record;
  }
  const auto* deleted = find_in(live.trash, version);
  return deleted != nullptr ? &deleted->record.map : nullptr;
}

Transaction rewriting(const Stored<JobRecord>& job) {
  const std::string key = keys::pending + job.record.id;
  return {.conditions = {{key, job.revision}}, .puts = {{key, encode_record(job.record)}}};
}

Transaction ending_as_done(const Context& context, const Stored<JobRecord>& job,
                           const std::string& attempt) {
  JobRecord ended = job.record;
  ended.state = JobState::done;
  ended.attempt = attempt;
  return ending(context, std::move(ended), job.revision);
}

Transaction ending_as_failed(const Context& context, const Stored<JobRecord>& job,
                             const Error& error) {
  JobRecord ended = job.record;
  ended.state = JobState::failed;
  if (!ended.cancelled) ended.error = error;
  if (std::string& reason = ended.error.message; reason.size() > max_reason_bytes) {
    reason.replace(max_reason_bytes / 2, reason.size() - max_reason_bytes, "...");
  }
  Transaction transaction = ending(context, std::move(ended), job.revision);
  if (job.record.kind == JobKind::index) add_pause_of_maps(context, job.record, transaction);
  return transaction;
}

Transaction cancelling(Stored<JobRecord> job, const std::string& by_user) {
  job.record.cancelled = true;
  job.record.error = {Problem::failed, fmt::format("The job was cancelled by {}.", by_user)};
  Transaction transaction = rewriting(job);
  transaction.only_withdraws = true;
  return transaction;
}

Transaction counting_a_crash(const Context& context, Stored<JobRecord> job,
                             const std::string& crash_id) {
  job.record.crash_ids.push_back(crash_id);
  if (++job.record.crashes < driver_crashes_to_give_up) return rewriting(job);
  return ending_as_failed(
      context, job,
      {Problem::failed,
       fmt::format(
           "The job crashed the control node that drove it {} times, last {}; see that node's log.",
           job.record.crashes, context.settings.node_name)});
}

Transaction ending_of_import(const Context& context, const Stored<JobRecord>& job,
                             const std::string& attempt, MapRecord map,
                             const std::optional<Entry>& freed, const Manifest& manifest) {
  const LiveRecords& live = context.live();
  const auto* holder = find_in(live.maps, map.name);
  map.accepted = job.created;
  map.generation = live.generation;
  const Json request = Json::parse(job.record.request, nullptr, false);
  if (request.contains("from") && !job.record.further_inputs.empty()) {
    const BoundMap& corrected = job.record.further_inputs.front();
    if (const MapRecord* old = record_of_version(live, corrected.version)) {
      map.legend = old->legend;
    } else if (request.contains(Json::json_pointer("/from/has_legend"))) {
      // A legend may leave classes out, so without it the new map would give other numbers.
      return ending_as_failed(
          context, job,
          {Problem::conflict,
           fmt::format("The map {} was deleted or replaced during the import, and its legend "
                       "with it; import again from a map that stays until the end.",
                       corrected.name)});
    }
  }
  if (holder && map.legend.empty()) {
    const Result<bool> needed = needs_legend(manifest, holder->record.legend);
    if (!needed) return ending_as_failed(context, job, needed.error());
    if (*needed) map.legend = holder->record.legend;
  }
  if (holder) map.indexing = without_indexes(holder->record.indexing);
  const Put naming{keys::maps + map.name, encode_record(map)};
  const Result<> readable = check_reads_back(naming);
  if (!readable) return ending_as_failed(context, job, readable.error());
  // The user's other imports may have ended since this one began.
  const Result<> fits = check_imported_map_fits(context, job.record, map);
  if (!fits) return ending_as_failed(context, job, fits.error());
  const Result<> free = check_may_take_name(live, job.record).and_then([&] {
    return holder ? check_not_overtaken(*holder, job) : check_stayed_free(job, freed);
  });
  Transaction transaction =
      free ? ending_as_done(context, job, attempt) : ending_as_failed(context, job, free.error());
  if (free) transaction.puts.push_back(naming);
  if (free && holder) transaction.puts.push_back(tombstone_of(context, holder->record));
  transaction.conditions.push_back({naming.key, holder ? holder->revision : absent});
  transaction.conditions.push_back(
      {keys::freed + keys::maps + map.name, freed ? freed->revision : absent});
  return transaction;
}

Result<> check_may_take_name(const LiveRecords& live, const JobRecord& import) {
  TRY(live.check_readable(keys::maps + import.map_name));
  const auto* holder = find_in(live.maps, import.map_name);
  TRY(check_revision(import.map_name, shown_revision(holder), import.if_revision));
  if (!holder || import.replaces == Replaces::any_map) return {};
  if (import.replaces == Replaces::nothing) {
    return fail(Problem::conflict,
                "There is already a map named {}; choose another name, or pass --overwrite.",
                import.map_name);
  }
  if (holder->record.owner == import.user) return {};
  return fail(Problem::denied, "The map {} belongs to {}; choose another name, or ask an admin.",
              import.map_name, holder->record.owner);
}

}  // namespace patchcensus
