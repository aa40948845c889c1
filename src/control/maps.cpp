#include "control/maps.h"

#include <algorithm>

#include "census/class_options.h"
#include "census/earlier_imports.h"
#include "census/fit_to_map.h"
#include "control/earlier_records.h"
#include "control/freed_names.h"
#include "control/garbage/tombstones.h"
#include "ledger/keys.h"

namespace patchcensus {
namespace {

constexpr size_t max_maps = 10'000;
constexpr size_t max_maps_per_user = 5'000;
constexpr size_t max_legend_bytes = 16 << 10;
constexpr int64_t max_uploads_per_user = 64;
constexpr int64_t max_brief_uploads_per_user = 1'000;

// A blank map has nearly no bytes in the store, but each job on it still walks all its packs.
uint64_t charged_bytes(const MapRecord& map) {
  constexpr int64_t most_cells_per_byte = 100;
  return std::max<uint64_t>(map.size_bytes, map.shape.cols * map.shape.rows / most_cells_per_byte);
}

// An upload that stays empty may be one whose node died before it could tell its client. Nobody can
// close such a one, so only a wider limit counts it.
Result<> check_room_for_upload(const LiveRecords& live, const UploadRecord& upload) {
  constexpr uint64_t idle_after_ms = 600'000;
  const int64_t most = upload.is_brief ? max_brief_uploads_per_user : max_uploads_per_user;
  int64_t open = 0;
  int64_t idle = 0;
  for (const auto& [id, stored] : live.uploads) {
    const UploadRecord& other = stored.record;
    if (other.user != upload.user || other.is_brief != upload.is_brief) continue;
    ++open;
    if (!other.is_brief && other.upload_bytes == 0 &&
        live.clock.record.clock_ms >= other.begun_clock_ms + idle_after_ms)
      ++idle;
  }
  if (open - std::min(idle, 3 * most) < most) return {};
  return fail(Problem::overloaded,
              "You have {} unfinished uploads; finish some, or wait until they expire.", open);
}

void enter_upload(Context& context, const Caller& caller, const UploadRecord& upload,
                  const Reply<std::string>& reply) {
  const std::string id = context.surroundings.random_id();
  const auto plan = [&context, upload, id]() -> Result<Transaction> {
    const LiveRecords& live = context.live();
    TRY(check_room_for_upload(live, upload));
    TRY(context.ledger_quota.check(upload.user));
    context.ledger_quota.add_upload(upload.user);
    UploadRecord begun = upload;
    begun.begun_clock_ms = live.clock.record.clock_ms;
    return Transaction{.conditions = {clock_is_unmoved(live)},
                       .puts = {{keys::uploads + id, encode_record(begun)}}};
  };
  const auto answer = [=, &context](const Result<>& stored) {
    if (!stored && stored.error().problem == Problem::unavailable)
      abandon_untold_upload(context, caller, id);
    stored ? reply(id) : reply(fail(stored.error()));
  };
  context.ledger_quota.prepare(upload.user, [=, &context](const Result<>& prepared) {
    prepared ? update_for(context, caller, plan, answer) : reply(fail(prepared.error()));
  });
}

Result<Stored<MapRecord>> map_to_change(const LiveRecords& live, const NameChange& change,
                                        const std::string& name, const char* verb) {
  TRY_ASSIGN(auto map, Visible(live, change.caller).map(name));
  if (!change.caller.may_act_for(map.record.owner)) {
    return fail(Problem::denied, "The map {} belongs to {}; ask them or an admin to {} it.", name,
                map.record.owner, verb);
  }
  TRY(check_revision(name, shown_revision(&map), change.if_revision));
  return map;
}

Result<Transaction> abandoning(const LiveRecords& live, const Caller& caller,
                               const std::string& upload_id) {
  TRY_ASSIGN(const auto upload, find_upload(live, caller, upload_id));
  return closing_of_upload(live, upload_id, upload.revision);
}

}  // namespace

Result<Stored<MapRecord>> find_map(const Visible& live, const std::string& name) {
  auto map = live.map(name);
  if (!map || !awaits_correction(map->record)) return map;
  return fail(Problem::unavailable,
              "The map {} is from an earlier release, and its record is being upgraded; try again. "
              "If this lasts, see the control node's log, or import the map again.",
              name);
}

void describe_grid(MapRecord& record, const MapInfo& map) {
  record.has_current_grid = record.has_judged_codes = true;
  record.may_have_codes_in_doubt = may_have_codes_in_doubt(map);
  record.shape = map.shape;
  record.cell = map.cell_on_the_map();
  record.transform = map.transform;
  record.lon_lat = map.ground ? map.ground->grid() : LonLatGrid();
  record.is_cylindrical = map.is_cylindrical;
  record.spacing = map.ground ? map.ground->spacing() : RowSpacing::even;
  record.distortion = map.distortion.value_or(Distortion());
  record.wraps = map.wraps;
  // The record has no CRS, so it also keeps a turn that only the CRS shows.
  const double turn_cols = turn_along_x(map) / std::abs(map.transform[1]);
  const bool needs_turn =
      !record.cell.varies_by_row() && !map.wraps && turn_cols >= 2 && turn_cols <= max_side_cells;
  record.turn_cols = needs_turn ? turn_cols : 0;
}

MapInfo grid_of(const MapRecord& record) {
  MapInfo map{.shape = record.shape,
              .cell = record.cell,
              .transform = record.transform,
              .wraps = record.wraps,
              .turn_cols = record.turn_cols};
  if (record.cell.varies_by_row()) map.lay_on(record.lon_lat);
  if (record.is_cylindrical) map.lay_on_cylinder(record.lon_lat, record.spacing);
  map.set_distortion(record.distortion);
  return map;
}

Transaction rewriting_of(const LiveRecords& live, Stored<MapRecord> map, Revision shown) {
  map.record.shown = shown;
  if (map.record.named == absent) map.record.named = map.revision;
  map.record.generation = live.generation;
  const std::string key = keys::maps + map.record.name;
  return {.conditions = {{key, map.revision}}, .puts = {{key, encode_record(map.record)}}};
}

Result<> check_room_for_map(const Context& context, const std::string& user,
                            const std::string& name, uint64_t reserved_bytes) {
  size_t others = 0;
  size_t own = 0;
  uint64_t own_bytes = 0;
  for (const auto& [other, map] : context.live().maps) {
    if (other == name) continue;
    ++others;
    if (map.record.owner != user) continue;
    ++own;
    own_bytes += charged_bytes(map.record);
  }
  if (own >= max_maps_per_user) {
    return fail(Problem::conflict, "You have {} maps, the most for one user; delete some.", own);
  }
  for (const auto& [id, job] : context.live().pending) {
    if (job.record.user == user) own_bytes += job.record.reserved_bytes;
  }
  if (others >= max_maps) {
    return fail(Problem::conflict, "There are {} maps already; delete some.", others);
  }
  const uint64_t most_bytes = context.settings.max_map_bytes_per_user;
  if (own_bytes + reserved_bytes < most_bytes) return {};
  return fail(Problem::conflict,
              "Your maps and imports count as {} bytes, and this one as {} so far, of {} allowed; "
              "delete some, or ask an admin to raise "
              "max_map_bytes_per_user.",
              own_bytes, reserved_bytes, most_bytes);
}

uint64_t room_for_accepted_map(const Context& context, const JobRecord& import) {
  uint64_t room = 2 * std::min(context.settings.max_map_bytes_per_user, UINT64_MAX / 2);
  for (const auto& [name, map] : context.live().maps) {
    if (map.record.owner != import.user || name == import.map_name) continue;
    room -= std::min(room, charged_bytes(map.record));
  }
  return room;
}

Result<> check_imported_map_fits(const Context& context, const JobRecord& import,
                                 const MapRecord& map) {
  const uint64_t room = room_for_accepted_map(context, import);
  if (charged_bytes(map) <= room) return {};
  return no_room_for_map(room);
}

void delete_map(Context& context, const NameChange& change, const std::string& name,
                const Reply<Revision>& reply) {
  const auto plan = [&context, change, name]() -> Result<Transaction> {
    if (auto removal = removal_of_unreadable(context.live(), change, keys::maps + name))
      return *removal;
    TRY_ASSIGN(const auto map, map_to_change(context.live(), change, name, "delete"));
    Transaction deleting = removal_of(keys::maps + name, map.revision);
    deleting.puts.push_back(tombstone_of(context, map.record));
    return deleting;
  };
  commit_delete(context, change, "delete map " + name, keys::maps + name, plan, reply);
}

void set_legend(Context& context, const NameChange& change, const std::string& name,
                const Json& legend, const Reply<Revision>& reply) {
  if (const auto valid = legend_of_classes().check(legend); !valid) {
    return reply(fail(Problem::bad_input, "The legend {}.", valid.error().message));
  }
  const std::string text = legend.empty() ? "" : legend.dump();
  if (text.size() > max_legend_bytes) {
    return reply(fail(Problem::bad_input, "A map's legend may have {} KiB; shorten the names.",
                      max_legend_bytes >> 10));
  }
  const auto plan = [&context, change, name, text]() -> Result<Transaction> {
    TRY_ASSIGN(auto map, map_to_change(context.live(), change, name, "change"));
    TRY(context.ledger_quota.check(change.caller.user));
    context.ledger_quota.add_rewrite(change.caller.user, text.size());
    map.record.legend = text;
    return rewriting_of(context.live(), std::move(map));
  };
  context.ledger_quota.prepare(change.caller.user, [=, &context](const Result<>& prepared) {
    if (!prepared) return reply(fail(prepared.error()));
    commit_name_change(context, change, fmt::format("legend {} {}", name, text), plan, reply);
  });
}

void begin_upload(Context& context, const Caller& caller, const Reply<std::string>& reply) {
  enter_upload(context, caller, {.user = caller.user}, reply);
}

void begin_brief_upload(Context& context, const Caller& caller, const Reply<std::string>& reply) {
  enter_upload(context, caller, {.user = caller.user, .is_brief = true}, reply);
}

void abandon_upload(Context& context, const Caller& caller, const std::string& upload_id,
                    const Reply<>& reply) {
  update_for(
      context, caller, [=, &context] { return abandoning(context.live(), caller, upload_id); },
      reply);
}

// The node cleans up after a request, even if that failed because its token was revoked.
void abandon_if_open(Context& context, const Caller& caller, const std::string& upload_id) {
  context.ledger.update([=, &context] { return abandoning(context.live(), caller, upload_id); },
                        [](const Result<>& /*or_it_expires*/) {});
}

// Its record may yet be committed, and the ledger may be away for a while.
void abandon_untold_upload(Context& context, const Caller& caller, const std::string& upload_id,
                           Duration pause) {
  if (context.live().uploads.contains(upload_id)) abandon_if_open(context, caller, upload_id);
  if (pause > std::chrono::minutes(10)) return;
  context.loop.after(
      pause, [=, &context] { abandon_untold_upload(context, caller, upload_id, 2 * pause); });
}

Result<Stored<UploadRecord>> find_upload(const LiveRecords& live, const Caller& caller,
                                         const std::string& upload_id) {
  const auto* upload = find_in(live.uploads, upload_id);
  if (upload && upload->record.user == caller.user) return *upload;
  return fail(Problem::not_found, "You have no open upload {}; begin a new one.", upload_id);
}

}  // namespace patchcensus
