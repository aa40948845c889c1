#include "control/garbage/trash.h"

#include <algorithm>

#include "base/names.h"
#include "control/freed_names.h"
#include "control/garbage/hold.h"
#include "control/garbage/tombstones.h"
#include "control/indexes/listing.h"
#include "control/maps.h"
#include "control/proof/confirming.h"
#include "control/region_sets.h"
#include "control/store_layout.h"
#include "control/whole.h"
#include "ledger/keys.h"
#include "store/promised.h"
#include "store/s3_store.h"

namespace patchcensus {
namespace {

// Every control node holds them all in memory.
constexpr size_t max_items_per_user = 5'000;

uint64_t time_left_ms(const LiveRecords& live, uint64_t due_clock_ms) {
  return due_clock_ms - std::min(due_clock_ms, live.clock.record.clock_ms);
}

Result<> check_restorable(const LiveRecords& live, const Caller& caller, const std::string& id,
                          const std::string& owner, uint64_t due_clock_ms) {
  if (time_left_ms(live, due_clock_ms) == 0) {
    return fail(Problem::not_found, "{} is no longer in the trash, and cannot be restored.", id);
  }
  if (caller.may_act_for(owner)) return {};
  return fail(Problem::denied, "{} belongs to {}; ask them or an admin.", id, owner);
}

tl::unexpected<Error> not_in_trash(const std::string& id) {
  return fail(Problem::not_found, "The trash has no {}; `patchcensus trash` lists what it has.",
              id);
}

Revision revision_of(const Stored<TrashRecord>& item) {
  return shown_revision(item.created, item.record.generation);
}

const Stored<TrashRecord>* visible_item(const LiveRecords& live, const Caller& caller,
                                        const std::string& id) {
  const auto* item = find_in(live.trash, id);
  return item && may_see(caller, item->record.region_set) ? item : nullptr;
}

Result<Stored<TrashRecord>> find_item(const LiveRecords& live, const Caller& caller,
                                      const std::string& id, Revision if_revision) {
  const auto* item = visible_item(live, caller, id);
  if (!item) return not_in_trash(id);
  TRY(check_restorable(live, caller, id, item->record.owner(), item->record.due_clock_ms));
  TRY(check_revision(item->record.name(), revision_of(*item), if_revision));
  return *item;
}

Result<Put> named_again(const Context& context, const Caller& caller, TrashRecord item,
                        const std::string& name) {
  const LiveRecords& live = context.live();
  TRY(check_name(item.is_map() ? "map" : "set of regions", name));
  if (item.is_map() ? live.maps.contains(name) : live.region_sets.contains(name)) {
    return fail(Problem::conflict,
                "The name {} is in use; delete what has it, or restore under another with --name.",
                name);
  }
  item.map.generation = item.region_set.generation = live.generation;
  if (item.is_map()) {
    TRY(live.check_readable(keys::maps + name));
    item.map.name = name;
    item.map.accepted = MapRecord().accepted;
    item.map.named = item.map.shown = absent;
    item.map.indexing = without_indexes(item.map.indexing);
    TRY(check_room_for_map(context, item.map.owner, name, 0));
    return Put{keys::maps + name, encode_record(item.map)};
  }
  item.region_set.name = name;
  TRY(check_room_for_region_set(live, caller, item.region_set, false));
  return Put{keys::region_sets + name, encode_record(item.region_set)};
}

// Where the ledger notes the last delete of the name that the item is to get.
std::string freed_key(const TrashRecord& item, const std::string& name) {
  return keys::freed + (item.is_map() ? keys::maps : keys::region_sets) +
         (name.empty() ? item.name() : name);
}

Result<Transaction> restoring_item(const Context& context, const NameChange& change,
                                   const std::string& id, const std::string& name) {
  const Caller& caller = change.caller;
  const Revision if_revision = change.if_revision == absent ? any_revision : change.if_revision;
  TRY_ASSIGN(const auto item, find_item(context.live(), caller, id, if_revision));
  TRY_ASSIGN(const Put put,
             named_again(context, caller, item.record, name.empty() ? item.record.name() : name));
  Transaction restoring = removal_of(keys::trash + id, item.revision);
  restoring.conditions.push_back(clock_is_unmoved(context.live()));
  restoring.conditions.push_back({put.key, absent});
  restoring.puts.push_back(put);
  return restoring;
}

Result<JobRecord> job_to_restore(const LiveRecords& live, const Caller& caller,
                                 const std::string& id, const std::optional<Entry>& ended) {
  if (!ended) return not_in_trash(id);
  TRY_ASSIGN(const auto stored, decode_record<JobRecord>(*ended));
  const JobRecord& job = stored.record;
  // An import's id stands for its map, which restoring the import's report would not bring back.
  if (!job.expired || job.kind == JobKind::import || !may_see(caller, job)) return not_in_trash(id);
  TRY(check_restorable(live, caller, id, job.user, job.due_clock_ms));
  return job;
}

Result<> unless_gone(const std::string& id, const Result<>& whole) {
  if (whole || whole.error().problem != Problem::damaged ||
      !unreadable_object_in(whole.error().message).empty())
    return whole;
  return fail(Problem::not_found, "The files of {} are gone, so it cannot be restored. {}", id,
              whole.error().message);
}

Result<> secure_result(Store& store, const JobRecord& job) {
  const std::string folder = result_folder(job.id, job.attempt);
  TRY(check_no_removal_began(store, folder, 0));
  // An archived head cannot be read for its parts. But it is there, and a head is removed first.
  const auto result = read_result(store, folder);
  if (!result && !says_object_is_archived(result.error())) return fail(result.error());
  if (result) TRY(check_whole(store, folder, result->outputs, result->entries));
  // No former ledger can be removing a folder that the last take-over did not find.
  const auto held = read_held(store);
  if (held && *held && !(*held)->has_result_of(job)) return {};
  return secure_head(store, result_key(folder), 0);
}

// A former ledger may be removing it, or the store may be a copy that lacks some of it.
void secure_item(Context& context, const Caller& caller, const std::string& id,
                 const Reply<>& reply) {
  const auto item = find_item(context.live(), caller, id, any_revision);
  if (!item || item->record.generation >= context.proof().generation()) return reply({});
  context.trash_gate.offload(
      caller.user,
      [&context, id, record = item->record]() -> Result<> {
        TRY(unless_gone(id, secure_head(context.store, head_of(record), record.generation)));
        const Result<> whole = check_whole(context.store, record);
        return whole || says_object_is_archived(whole.error()) ? Result<>()
                                                               : unless_gone(id, whole);
      },
      reply);
}

// The result's time begins again.
void commit_restoring(Context& context, const NameChange& change, const std::string& request,
                      const std::string& id, const Result<>& whole, const Reply<Revision>& reply) {
  const auto plan = [=, &context](const std::optional<Entry>& ended) -> Result<Transaction> {
    const LiveRecords& live = context.live();
    TRY_ASSIGN(JobRecord job, job_to_restore(live, change.caller, id, ended));
    TRY(whole);
    job.expired = false;
    job.ended_clock_ms = live.clock.record.clock_ms;
    return Transaction{.conditions = {clock_is_unmoved(live)},
                       .puts = {{keys::ended + id, encode_record(job)}}};
  };
  commit_name_change(context, change, request, keys::ended + id, plan, reply);
}

// A ledger that was restored from a backup may show time left for a result that has been collected.
void restore_result(Context& context, const NameChange& change, const std::string& request,
                    const std::string& id, const Reply<Revision>& reply) {
  const auto commit = [=, &context](const Result<>& whole) {
    commit_restoring(context, change, request, id, whole, reply);
  };
  if (context.proof().generation() == 0) return commit({});
  context.ledger.get(keys::ended + id, [=, &context](const Result<std::optional<Entry>>& ended) {
    if (!ended) return reply(fail(ended.error()));
    const auto job = job_to_restore(context.live(), change.caller, id, *ended);
    if (!job) return commit(fail(job.error()));
    context.trash_gate.offload(
        change.caller.user,
        [&context, job] { return unless_gone(job->id, secure_result(context.store, *job)); },
        commit);
  });
}

// Gives up the job's uploads and its result. The result is due from the moment that it ended, which
// also tells it from one that merely expired.
// A node that misses a purge learns of it once the folder is gone.
void announce_purge(const LiveRecords& live, std::vector<std::string> ids, Transaction& purging) {
  constexpr size_t most_ids = 256;
  std::ranges::copy(live.purges.record.ids, std::back_inserter(ids));
  ids.resize(std::min(ids.size(), most_ids));
  purging.conditions.push_back({keys::purges, live.purges.revision});
  purging.puts.push_back({keys::purges, encode_record(PurgesRecord{std::move(ids)})});
}

Result<Transaction> purging_result(const LiveRecords& live, const NameChange& change,
                                   const std::string& id, const std::vector<Entry>& found) {
  if (found.empty()) return not_in_trash(id);
  TRY_ASSIGN(auto stored, decode_record<JobRecord>(found.front()));
  JobRecord& job = stored.record;
  const bool has_result = job.state == JobState::done && job.kind != JobKind::import;
  const std::vector<std::string> uploads = uploads_of(job);
  if ((!has_result && uploads.empty()) || !may_see(change.caller, job)) return not_in_trash(id);
  if (!change.caller.may_act_for(job.user)) {
    return fail(Problem::denied, "{} belongs to {}; ask them or an admin.", id, job.user);
  }
  if (has_result && !job.is_purged() && change.free_since != any_revision &&
      shown_revision(stored.revision, live.generation) > change.free_since) {
    return fail(Problem::conflict,
                "The result of {} has expired or was restored meanwhile; purge it again if you "
                "still want to.",
                id);
  }
  Transaction purging{.conditions = {{keys::ended + id, stored.revision}}, .only_withdraws = true};
  for (const std::string& upload : uploads) {
    const ClosedUploadRecord closed{
        .upload_id = upload, .due_clock_ms = live.clock.record.clock_ms, .purged = true};
    purging.puts.push_back({keys::closed + upload, encode_record(closed)});
  }
  if (has_result) {
    job.expired = true;
    job.due_clock_ms = job.ended_clock_ms;
    purging.puts.push_back({keys::ended + id, encode_record(job)});
  }
  std::vector<std::string> ids = uploads;
  if (has_result) ids.insert(ids.begin(), id);
  announce_purge(live, std::move(ids), purging);
  return purging;
}

// Those of an ended job and of a closed upload, with that id. Nothing if both can be read.
std::optional<Result<Transaction>> removal_of_unreadable(const Caller& caller,
                                                         const Answer& answer) {
  Transaction removing;
  std::optional<Error> damage;
  const auto note = [&](const Entry& entry, const auto& decoded) {
    if (decoded) return;
    damage =
        Error{Problem::conflict, decoded.error().message +
                                     " Or an admin can give it up with `patchcensus trash purge`."};
    removing.conditions.push_back({entry.key, entry.revision});
    removing.removals.push_back(entry.key);
  };
  for (const Entry& entry : answer.found.front()) note(entry, decode_record<JobRecord>(entry));
  for (const Entry& entry : answer.found.back())
    note(entry, decode_record<ClosedUploadRecord>(entry));
  if (!damage) return std::nullopt;
  if (!caller.is_admin()) return fail(*damage);
  return removing;
}

// Ended jobs are not in the mirror, so each try reads the job anew.
void purge_result(Context& context, const NameChange& change, const std::string& id,
                  const Reply<>& reply) {
  const auto on_written = [=, &context](const Result<Answer>& answer) {
    if (!answer) return reply(fail(answer.error()));
    if (answer->held) return reply({});
    context.ledger.catch_up([=, &context](const Result<>& caught_up) {
      caught_up ? purge_result(context, change, id, reply) : reply(caught_up);
    });
  };
  const auto on_read = [=, &context](const Result<Answer>& answer) {
    if (!answer) return reply(fail(answer.error()));
    const auto removing = removal_of_unreadable(change.caller, *answer);
    const auto purging = on_behalf_of(
        change.caller, context.live(),
        removing ? *removing : purging_result(context.live(), change, id, answer->found.front()));
    purging ? context.ledger.transact(*purging, on_written) : reply(fail(purging.error()));
  };
  context.ledger.transact_patiently(
      {.reads = {{.key = keys::ended + id}, {.key = keys::closed + id}}}, on_read);
}

}  // namespace

std::vector<TrashItem> list_trash(const LiveRecords& live, const Caller& caller,
                                  bool lack_objects) {
  std::vector<TrashItem> items;
  for (const auto& [id, item] : live.trash) {
    const uint64_t left_ms = time_left_ms(live, item.record.due_clock_ms);
    if (left_ms > 0 && item.record.lacks_objects == lack_objects &&
        caller.may_act_for(item.record.owner())) {
      items.push_back({id, item.record, left_ms, revision_of(item)});
    }
  }
  std::ranges::stable_sort(items, std::greater(),
                           [](const TrashItem& item) { return item.record.deleted_ms; });
  return items;
}

void restore_from_trash(Context& context, const NameChange& change, const std::string& id,
                        const std::string& name, const Reply<>& reply) {
  const Caller caller = change.caller;
  const auto* listed = visible_item(context.live(), caller, id);
  const std::string key = listed ? freed_key(listed->record, name) : keys::freed + id;
  const auto plan = [=, &context](const std::optional<Entry>& freed) -> Result<Transaction> {
    TRY_ASSIGN(Transaction restoring, restoring_item(context, change, id, name));
    const TrashRecord& item = context.live().trash.at(id).record;
    const std::string& wanted = name.empty() ? item.name() : name;
    if (freed_key(item, name) != key) return changed_meanwhile(wanted);
    TRY(check_free_since(wanted, freed, change.free_since));
    // Deleting is never refused, so this is what bounds the receipts of one who does both in turn.
    TRY(context.ledger_quota.admit_restore(
        caller.user, std::chrono::milliseconds(time_left_ms(context.live(), item.due_clock_ms))));
    return restoring;
  };
  const std::string request = fmt::format("restore {} {}", id, name);
  const auto done = [reply](const Result<Revision>& restored) {
    restored ? reply({}) : reply(fail(restored.error()));
  };
  const auto or_else_a_result = [=, &context](const Result<Revision>& restored) {
    if (restored || restored.error().problem != Problem::not_found) return done(restored);
    restore_result(context, change, request, id, done);
  };
  const auto commit = [=, &context](const Result<>& secured) {
    secured ? commit_name_change(context, change, request, key, plan, or_else_a_result)
            : reply(secured);
  };
  context.ledger_quota.prepare(caller.user, [=, &context](const Result<>& prepared) {
    prepared ? secure_item(context, caller, id, commit) : reply(prepared);
  });
}

void purge_from_trash(Context& context, const NameChange& change, const std::string& id,
                      const Reply<>& reply) {
  const Caller& caller = change.caller;
  // One record that cannot be read stops the collector, and no other request can remove these.
  for (const std::string& prefix : {keys::pending, keys::tokens, keys::uploads, keys::trash}) {
    const std::string key = prefix + id;
    if (!context.live().undecodable.contains(key)) continue;
    const auto plan = [&context, change, key, id] {
      return removal_of_unreadable(context.live(), change, key).value_or(changed_meanwhile(id));
    };
    return update_for(context, caller, plan, reply);
  }
  // A map has the id of its import, whose upload may still be there. With the revision `absent`,
  // only the job is meant.
  const auto* listed = visible_item(context.live(), caller, id);
  const bool is_listed = listed && time_left_ms(context.live(), listed->record.due_clock_ms) > 0;
  if (!is_listed && change.if_revision <= absent) return purge_result(context, change, id, reply);
  if (change.if_revision == absent) {
    return purge_result(context, change, id, [id, reply](const Result<>& purged) {
      if (purged || purged.error().problem != Problem::not_found) return reply(purged);
      reply(fail(Problem::conflict,
                 "{} is an item of the trash, and no job has a result or an upload under that id.",
                 id));
    });
  }
  if (!listed)
    return reply(fail(Problem::conflict,
                      "{} has left the trash meanwhile; `patchcensus trash` lists what it has.",
                      id));
  const auto plan = [&context, change, id]() -> Result<Transaction> {
    TRY_ASSIGN(auto item, find_item(context.live(), change.caller, id, change.if_revision));
    item.record.due_clock_ms = context.live().clock.record.clock_ms;
    item.record.purged = true;
    return Transaction{.conditions = {{keys::trash + id, item.revision}},
                       .puts = {{keys::trash + id, encode_record(item.record)}},
                       .only_withdraws = true};
  };
  update_for(context, caller, plan, reply);
}

Result<> check_room_in_trash(const Context& context, const std::string& user) {
  size_t items = 0;
  uint64_t bytes = 0;
  for (const auto& [id, item] : context.live().trash) {
    if (item.record.owner() != user) continue;
    ++items;
    if (time_left_ms(context.live(), item.record.due_clock_ms) > 0)
      bytes += item.record.size_bytes();
  }
  const uint64_t most_bytes = context.settings.max_trash_bytes_per_user;
  if (items < max_items_per_user && bytes <= most_bytes) return {};
  return fail(Problem::conflict,
              "Your trash holds {} items of {} bytes, and may hold {} of {}; make room with "
              "`patchcensus trash purge ID`. A purged item counts as one until its files are gone, "
              "and for 15 minutes at least.",
              items, bytes, max_items_per_user, most_bytes);
}

}  // namespace patchcensus
