#include "control/admission/requests.h"

#include "analyses/analysis.h"
#include "census/region_job.h"
#include "census/table_filters.h"
#include "control/admission/import_source.h"
#include "control/freed_names.h"
#include "control/garbage/trash.h"
#include "control/maps.h"
#include "control/names.h"
#include "control/scheduling/ending.h"
#include "control/store_layout.h"
#include "ledger/keys.h"

namespace patchcensus {
namespace {

constexpr uint64_t max_tiles = 250'000'000;

// A small job costs no more than a modest census, and is tiny or covers a small part of its map.
constexpr uint64_t modest_cells = uint64_t{1} << 27;
constexpr uint64_t small_part = 8;
constexpr uint64_t few_tiles = 4'096;

// A region costs a report, which with many classes takes as long as labeling this many tiles.
constexpr uint64_t tiles_per_region = 32;

// Regions take up `cells`, which may be fewer or more than the bounds hold.
uint64_t tiles_asked_for(const Job& job, const Rect& bounds, uint64_t cells) {
  if (!job.tile) return 1;
  const int64_t side = std::min(*job.tile, max_side_cells);
  const uint64_t in_bounds = divide_up(bounds.cols, side) * divide_up(bounds.rows, side);
  return static_cast<uint64_t>(Uint128{in_bounds} * cells / bounds.cell_count());
}

uint64_t squares_of(const Job& job, const MapInfo& map) {
  const Rect bounds = job.frame(map).bounds;
  const int64_t side = grid_side_cells(job, map).value();
  return divide_up(bounds.cols, side) * divide_up(bounds.rows, side);
}

bool is_small(Cost cost, uint64_t cells, uint64_t tiles, const MapInfo& map, uint64_t tiny_cells) {
  const bool is_cheap = Uint128{cells} * cost.per_cell <= modest_cells;
  return is_cheap && tiles <= few_tiles &&
         (cells <= tiny_cells || cells * small_part <= map.rect().cell_count());
}

Result<std::string> map_name_in(const Json& value, const std::string& field) {
  if (!value.is_string()) {
    return fail(Problem::bad_input, "The request must be a JSON object whose \"{}\" names a map.",
                field);
  }
  TRY(check_name("map", value.get<std::string>()));
  return value.get<std::string>();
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

Result<> hand_over_regions(const LiveRecords& live, const StoredRegions& regions,
                           Proposal& proposal) {
  if (regions.key.empty()) {
    return fail(Problem::bad_input, "A job with a \"region_field\" needs \"regions\"; add them.");
  }
  const auto* upload = find_in(live.uploads, regions.upload_id);
  if (!upload || regions.map_version != proposal.job.maps.front().version)
    return outdated_regions();
  proposal.job.regions_key = regions.key;
  proposal.transaction.conditions.push_back({keys::uploads + regions.upload_id, upload->revision});
  remove_live(proposal.transaction, keys::uploads + regions.upload_id);
  return {};
}

}  // namespace

tl::unexpected<Error> outdated_regions() {
  return fail(Problem::unavailable,
              "The map or the regions changed while they were read; send the job again.");
}

bool is_about_outdated_regions(const Error& refusal) {
  return refusal.message == outdated_regions().value().message;
}

Result<std::string> take_map_name(Json& request, const std::string& field) {
  TRY_ASSIGN(std::string name,
             map_name_in(request.is_object() ? request.value(field, Json()) : Json(), field));
  request.erase(field);
  return name;
}

Result<JobOnMaps> job_on_maps(const LiveRecords& live, Json request) {
  Json listed = request.is_object() ? request.value("raster", Json()) : Json();
  if (!listed.is_array() || listed.empty()) listed = Json::array({listed});
  std::vector<std::string> names;
  for (const Json& each : listed) {
    TRY_ASSIGN(names.emplace_back(), map_name_in(each, "raster"));
  }
  request.erase("raster");
  JobOnMaps found;
  TRY_ASSIGN(found.job, read_job(request));
  TRY(check_map_count(found.job, names.size()));
  TRY(check_filters_have_a_table(found.job));
  for (const std::string& name : names) {
    TRY_ASSIGN(found.maps.emplace_back(), find_map(live, name));
  }
  const std::string& legend = found.maps.front().record.legend;
  const auto& options = analysis_of(found.job).options;
  if (!legend.empty() && !request.contains("legend") &&
      std::ranges::count(options, "legend", &Option::name) > 0) {
    request["legend"] = Json::parse(legend, nullptr, false);
    TRY_ASSIGN(found.job, read_job(std::move(request)));
  }
  return found;
}

Result<Proposal> propose_census(const Context& context, Json request,
                                const Result<StoredRegions>& regions) {
  TRY(regions);
  TRY_ASSIGN(JobOnMaps asked, job_on_maps(context.live(), std::move(request)));
  Job& job = asked.job;
  Proposal proposal;
  std::vector<MapInfo> maps;
  for (const auto& [record, revision, created] : asked.maps) {
    maps.push_back(grid_of(record));
    proposal.job.maps.push_back({record.name, record.version, record.folder});
    proposal.transaction.conditions.push_back({keys::maps + record.name, revision});
  }
  TRY_ASSIGN(const Cost cost, fit_job(job, maps));
  const MapInfo& map = maps.front();
  const Rect bounds = job.frame(map).bounds;
  const uint64_t cells = regions->key.empty() ? bounds.cell_count() : regions->covered_cells;
  const uint64_t region_count = job.grid ? squares_of(job, map) : regions->count;
  const uint64_t tiles = tiles_asked_for(job, bounds, cells) + region_count * tiles_per_region;
  if (tiles > max_tiles) {
    return fail(Problem::bad_input, "That makes {} tiles, and a job may have {}; use larger ones.",
                tiles, max_tiles);
  }
  const bool small = is_small(cost, cells, tiles, map, context.settings.tiny_job_cells);
  proposal.job.kind = small ? JobKind::small_census : JobKind::census;
  proposal.job.analysis = analysis_of(job).name;
  proposal.job.map_name = proposal.job.maps.front().name;
  proposal.job.request = job.request.dump();
  for (const auto& [name, kind] : outputs_asked_for(job))
    proposal.job.outputs[name] = name_of(kind);
  if (!job.region_field.empty() || !job.region_set.empty()) {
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
  proposal.job.request = source.dump();
  return proposal;
}

}  // namespace patchcensus
