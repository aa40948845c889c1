#include "control/admission/requests.h"

#include "analyses/import/import_job.h"
#include "analyses/request_tail.h"
#include "census/edit_options.h"
#include "control/admission/import_source.h"
#include "control/freed_names.h"
#include "control/garbage/trash.h"
#include "control/maps.h"
#include "control/scheduling/ending.h"
#include "control/store_layout.h"
#include "ledger/keys.h"

namespace patchcensus {
namespace {

// A small job costs no more than a modest census, and is tiny or covers a small part of its map.
constexpr uint64_t modest_cells = uint64_t{1} << 27;
constexpr uint64_t small_part = 8;
constexpr uint64_t few_tiles = 4'096;

bool is_small(const Extent& extent, size_t layers, const MapInfo& map, uint64_t tiny_cells) {
  const bool is_cheap = Uint128{extent.cells} * extent.cost.per_cell * layers <= modest_cells;
  return is_cheap && tiles_of_work(extent) * layers <= few_tiles &&
         (extent.cells <= tiny_cells || extent.cells * small_part <= map.rect().cell_count());
}

Result<Replaces> take_overwrite(Json& request, const Caller& caller) {
  const Json overwrite = request.value("overwrite", Json(false));
  if (!overwrite.is_boolean())
    return fail(Problem::bad_input, "\"overwrite\" must be true or false.");
  request.erase("overwrite");
  if (!overwrite.get<bool>()) return Replaces::nothing;
  return caller.is_admin() ? Replaces::any_map : Replaces::own_map;
}

Result<> take_free_since(Json& request, JobRecord& import) {
  if (!request.contains("free_since"))
    return import.if_revision == absent ? lacks_free_since() : Result<>();
  const Json since = request["free_since"];
  request.erase("free_since");
  if (!since.is_number_integer() || since.get<Revision>() < absent ||
      import.if_revision != absent) {
    return fail(Problem::bad_input,
                "free_since must be the revision of the list of maps, and needs if_revision 0.");
  }
  import.free_since = since.get<Revision>();
  return {};
}

Result<> take_if_revision(const LiveRecords& live, Json& request, Proposal& proposal) {
  if (!request.contains("if_revision")) return {};
  const Json wanted = request["if_revision"];
  request.erase("if_revision");
  if (!wanted.is_number_integer() || wanted.get<Revision>() < 0) {
    return fail(Problem::bad_input, "\"if_revision\" must be a map's revision, or 0 for no map.");
  }
  JobRecord& import = proposal.job;
  import.if_revision = wanted.get<Revision>();
  // check_may_take_name compares it with this holder.
  const auto* holder = find_in(live.maps, import.map_name);
  proposal.transaction.conditions.push_back(
      {keys::maps + import.map_name, holder ? holder->revision : absent});
  return {};
}

// The upload closes as its import is entered, and from then on the job keeps its folder alive.
Result<> hand_over_upload(const LiveRecords& live, const Caller& caller, Json& source,
                          Proposal& proposal) {
  const std::string id = source["upload"];
  TRY_ASSIGN(const auto upload, find_upload(live, caller, id));
  proposal.job.input_folder = upload_folder(id);
  proposal.job.upload_bytes = upload.record.upload_bytes;
  source["upload"] = proposal.job.input_folder;
  proposal.transaction.conditions.push_back({keys::uploads + id, upload.revision});
  remove_live(proposal.transaction, keys::uploads + id);
  return {};
}

bool lie_on_its_maps(const StoredRegions& placed, const JobRecord& job) {
  return std::ranges::equal(placed.map_versions, job.maps, {}, {}, &BoundMap::version);
}

Result<> hand_over_regions(const LiveRecords& live, const StoredRegions& regions,
                           Proposal& proposal) {
  if (regions.layers.empty()) return lacks_regions();
  JobRecord& job = proposal.job;
  const auto* upload = find_in(live.uploads, regions.upload_id);
  if (!upload) return outdated_regions();
  if (regions.paged_set.is_paged) {
    const auto* set = find_in(live.region_sets, regions.paged_set.name);
    job.paged_set = regions.paged_set.upload_id;
    if (!set || set->record.upload_id != job.paged_set) return outdated_regions();
    proposal.transaction.conditions.push_back(
        {keys::region_sets + set->record.name, set->revision});
  }
  job.regions_key = regions.layers.front().key;
  for (size_t layer = 1; layer < regions.layers.size(); ++layer) {
    const std::string& key = regions.layers[layer].key;
    if (key != job.regions_key) job.further_regions_keys[job.maps[layer].name] = key;
  }
  proposal.transaction.conditions.push_back({keys::uploads + regions.upload_id, upload->revision});
  remove_live(proposal.transaction, keys::uploads + regions.upload_id);
  return {};
}

void bind_beside_maps(const Stored<MapRecord>& map, Proposal& proposal) {
  proposal.job.further_inputs.push_back({map.record.name, map.record.version, map.record.folder});
  proposal.transaction.conditions.push_back({keys::maps + map.record.name, map.revision});
}

Result<> add_changes(const Resolved& asked, const StoredRegions& placed, Proposal& proposal) {
  const std::string versions = asked.request.substr(json_of_request(asked.request).size());
  if (!placed.request_tail || versions != placed.versions_in_tail) return outdated_regions();
  proposal.job.request = with_tail(proposal.job.request, placed.request_tail);
  for (const FoundOverlay& each : asked.overlays) bind_beside_maps(each.map, proposal);
  return {};
}

}  // namespace

Transaction entering_of(const Proposal& proposal) {
  const JobRecord& job = proposal.job;
  Transaction entering = proposal.transaction;
  entering.puts.push_back({keys::pending + job.id, encode_record(job)});
  for (const std::string_view user : {std::string_view(job.user), keys::everybody}) {
    if (user == keys::everybody && job.is_automatic()) continue;
    entering.puts.push_back({keys::history_entry(user, job.submitted_ms, job.id), job.id});
  }
  return entering;
}

tl::unexpected<Error> outdated_regions() {
  return fail(Problem::unavailable,
              "The map or the regions changed while they were read; send the job again.");
}

bool is_about_outdated_regions(const Error& refusal) {
  return refusal.message == outdated_regions().value().message;
}

Result<Proposal> propose_census(const Context& context, const Caller& caller, Json request,
                                const Result<StoredRegions>& regions) {
  TRY(regions);
  TRY_ASSIGN(const Resolved asked, resolve({context.live(), caller}, std::move(request)));
  Proposal proposal{.job = {.kind = JobKind::small_census,
                            .analysis = analysis_of(asked.job).name,
                            .map_name = asked.maps.front().record.name,
                            .request = asked.request}};
  proposal.job.has_layers = asked.has_layers;
  proposal.job.is_private = regions->is_private;
  proposal.job.inputs = regions->inputs;
  std::vector<MapInfo> maps;
  for (const auto& [record, revision, created] : asked.maps) {
    maps.push_back(grid_of(record));
    proposal.job.maps.push_back({record.name, record.version, record.folder});
    proposal.transaction.conditions.push_back({keys::maps + record.name, revision});
  }
  for (size_t layer = 0; layer < asked.layer_count(); ++layer) {
    Job job = asked.job;
    std::optional<PolygonCount> polygons;
    if (layer < regions->layers.size()) polygons = regions->layers[layer].count;
    const auto extent =
        fit_and_measure(job, std::span(maps).subspan(layer, asked.maps_per_layer()), polygons);
    if (!extent) return fail(about_layer(asked, layer, extent.error()));
    if (!is_small(*extent, asked.layer_count(), maps[layer], context.settings.tiny_job_cells))
      proposal.job.kind = JobKind::census;
    if (!asked.has_layers) proposal.job.request = job.request.dump();
  }
  if (!regions->map_versions.empty() && !lie_on_its_maps(*regions, proposal.job))
    return outdated_regions();
  if (needs_placing(asked.job.request)) TRY(add_changes(asked, *regions, proposal));
  for (const auto& [name, kind] : outputs_asked_for(asked.job))
    proposal.job.outputs[name] = name_of(kind);
  if (!asked.job.region_field.empty() || !asked.job.region_set.empty()) {
    TRY(hand_over_regions(context.live(), *regions, proposal));
  }
  return proposal;
}

Result<Proposal> propose_import(const Context& context, const Caller& caller, Json request) {
  Proposal proposal{.job = {.user = caller.user, .kind = JobKind::import}};
  TRY_ASSIGN(proposal.job.map_name, take_map_name(request, "name"));
  TRY_ASSIGN(proposal.job.replaces, take_overwrite(request, caller));
  TRY(take_if_revision(context.live(), request, proposal));
  TRY(take_free_since(request, proposal.job));
  TRY_ASSIGN(Json source, import_source_from(request, context.settings));
  TRY(check_may_take_name(context.live(), proposal.job));
  TRY(check_room_in_trash(context, caller.user));
  proposal.job.reserved_bytes = bytes_to_reserve(source);
  TRY(check_room_for_map(context, caller.user, proposal.job.map_name, proposal.job.reserved_bytes));
  if (source.contains("upload")) TRY(hand_over_upload(context.live(), caller, source, proposal));
  if (source.contains("from")) {
    TRY_ASSIGN(const std::string name, take_map_name(source, "from"));
    TRY_ASSIGN(const auto old_map, find_map({context.live(), caller}, name));
    if (source.value("from_version", Json(old_map.record.version)) != old_map.record.version) {
      return fail(Problem::conflict,
                  "The map {} was replaced after the corrections were checked against it; run the "
                  "import again.",
                  name);
    }
    source.erase("from_version");
    bind_beside_maps(old_map, proposal);
    source["from"] = {
        {"name", name}, {"version", old_map.record.version}, {"folder", old_map.record.folder}};
    if (!old_map.record.legend.empty()) source["from"]["has_legend"] = true;
    TRY_ASSIGN(Job job, job_of_import(source));
    TRY_ASSIGN(const auto overlays, find_overlays({context.live(), caller}, job));
    if (source.contains("burn")) source["burn"] = job.request["burn"];
    for (const FoundOverlay& each : overlays) {
      bind_beside_maps(each.map, proposal);
      source["overlays"].push_back(each.map.record.folder);
    }
  }
  if (source.contains("like")) {
    TRY_ASSIGN(const std::string name, take_map_name(source, "like"));
    TRY_ASSIGN(const auto like, find_map({context.live(), caller}, name));
    bind_beside_maps(like, proposal);
    source["like"] = {
        {"name", name}, {"version", like.record.version}, {"folder", like.record.folder}};
  }
  proposal.job.request = source.dump();
  return proposal;
}

}  // namespace patchcensus
