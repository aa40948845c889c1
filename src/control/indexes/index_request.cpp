#include "control/indexes/index_request.h"

#include "base/valid_text.h"
#include "census/class_options.h"
#include "control/admission/placer.h"
#include "ledger/keys.h"

namespace patchcensus {
namespace {

// For one map.
constexpr size_t most_bytes_of_legends = 4 << 10;
constexpr size_t most_legends = 16;
constexpr size_t most_sets = 8;
constexpr size_t most_bytes_of_field = 100;

// The oldest legends make room for it.
void declare(const std::string& legend, std::vector<std::string>& legends) {
  if (std::ranges::count(legends, legend) > 0) return;
  legends.push_back(legend);
  size_t bytes = 0;
  for (const std::string& each : legends) bytes += each.size();
  for (; bytes > most_bytes_of_legends || legends.size() > most_legends;
       legends.erase(legends.begin()))
    bytes -= legends.front().size();
}

void declare(const DeclaredSet& set, std::vector<DeclaredSet>& sets) {
  if (std::ranges::count(sets, set) > 0) return;
  sets.push_back(set);
  if (sets.size() > most_sets) sets.erase(sets.begin());
}

Result<> check_members(const Json& request) {
  const std::set<std::string> known{"raster", "reclass", "group", "region_set", "region_field"};
  for (const auto& [name, value] : request.items()) {
    if (known.contains(name)) continue;
    return fail(Problem::bad_input,
                R"(A request for indexes takes "raster", "region_set", "region_field", and )"
                R"("reclass" or "group"; leave out "{}".)",
                shortened(name, 100));
  }
  return {};
}

Result<std::vector<DeclaredSet>> take_sets(const Visible& live, Json& request) {
  Json names = request.value("region_set", Json());
  if (!names.is_array()) names = names.is_null() ? Json::array() : Json::array({names});
  if (names.size() > most_sets || !std::ranges::all_of(names, &Json::is_string)) {
    return fail(Problem::bad_input, R"("region_set" must name a set of regions, or up to {}.)",
                most_sets);
  }
  if (names.empty() && !request.value("region_field", Json()).is_null())
    return fail(Problem::bad_input, R"("region_field" needs a "region_set"; add one.)");
  name_region_field(request);
  const Json field = request["region_field"];
  if (!field.is_string() || field == "" || field.get<std::string>().size() > most_bytes_of_field) {
    return fail(Problem::bad_input, R"("region_field" must be a name of up to {} bytes.)",
                most_bytes_of_field);
  }
  request.erase("region_set");
  request.erase("region_field");
  std::vector<DeclaredSet> sets;
  for (const Json& name : names) {
    TRY_ASSIGN(const auto set, live.region_set(shortened(name.get<std::string>(), 200)));
    sets.push_back({set.record.name, field, set.record.is_private ? set.record.owner : ""});
  }
  return sets;
}

// Maps that are named together are one series. It takes the commonest form of their names, so that
// a later year of that form joins it.
void join_series(std::vector<Stored<MapRecord>>& maps) {
  for (auto& [map, revision, created] : maps) {
    std::map<std::string, size_t> forms;
    size_t count = 0;
    for (const auto& other : maps) {
      if (!share_owner_and_grid(map, other.record)) continue;
      ++forms[without_numbers(other.record.name)];
      ++count;
    }
    if (count == 1) continue;
    const auto commonest = std::ranges::max_element(forms, {}, [](auto& f) { return f.second; });
    map.indexing.series = commonest->first == without_numbers(map.name) ? "" : commonest->first;
  }
}

Result<std::string> legend_of(const Job& job) {
  Json declared = Json::object();
  for (const char* name : {"reclass", "group"}) {
    if (job.request.contains(name)) declared[name] = job.request[name];
  }
  std::string legend = with_groups_as_a_list(declared).dump();
  if (legend.size() <= most_bytes_of_legends) return legend;
  return fail(Problem::bad_input, "A declared legend may have {} KiB; shorten it.",
              most_bytes_of_legends >> 10);
}

}  // namespace

Result<Proposal> propose_index(const Context& context, const Caller& caller, Json request) {
  const LiveRecords& live = context.live();
  TRY(check_members(request));
  TRY_ASSIGN(const auto sets, take_sets({live, caller}, request));
  if (request.value("raster", Json()).is_string())
    request["raster"] = Json::array({request["raster"]});
  TRY_ASSIGN(Resolved asked, resolve({live, caller}, std::move(request)));
  TRY_ASSIGN(const std::string legend, legend_of(asked.job));
  join_series(asked.maps);
  Series named;
  Transaction changes;
  bool is_private = false;
  for (Stored<MapRecord>& stored : asked.maps) {
    const MapRecord& map = stored.record;
    if (!caller.may_act_for(map.owner)) {
      return fail(Problem::denied, "The map {} belongs to {}; ask them or an admin to index it.",
                  map.name, map.owner);
    }
    Indexing& indexing = stored.record.indexing;
    indexing.is_wanted = true;
    indexing.due_clock_ms = indexing.setbacks = 0;
    if (legend != "{}") declare(legend, indexing.legends);
    for (const DeclaredSet& set : sets) declare(set, indexing.sets);
    for (const DeclaredSet& set : indexing.sets) is_private |= !set.private_to.empty();
    named.push_back(&stored);
    if (indexing == live.maps.at(map.name).record.indexing) {
      changes.conditions.push_back({keys::maps + map.name, stored.revision});
    } else {
      add_rewriting(live, stored, changes);
    }
  }
  if (!fit_one_transaction(asked.maps)) {
    return fail(Problem::bad_input,
                "These {} maps have too long legends to be indexed by one job; name fewer.",
                asked.maps.size());
  }
  Proposal proposal{index_job_for(named), std::move(changes)};
  Json shown = Json::parse(legend);
  for (const DeclaredSet& set : sets) shown["region_set"].push_back(set.name);
  proposal.job.request = shown.dump();
  proposal.job.is_private = is_private;
  return proposal;
}

JobRecord index_job_for(std::span<const LiveMap> maps) {
  JobRecord job{.kind = JobKind::index,
                .analysis = "index",
                .map_name = maps.front()->record.name,
                .request = "{}"};
  for (const LiveMap map : maps)
    job.maps.push_back({map->record.name, map->record.version, map->record.folder});
  return job;
}

bool awaits_older_index_job(const LiveRecords& live, const Stored<JobRecord>& job) {
  if (job.record.kind != JobKind::index) return false;
  std::set<std::string_view> versions;
  for (const BoundMap& map : job.record.maps) versions.insert(map.version);
  return std::ranges::any_of(live.pending, [&](const auto& entry) {
    const auto& [other, revision, created] = entry.second;
    return other.kind == JobKind::index && !other.cancelled && created < job.created &&
           std::ranges::any_of(
               other.maps, [&](const BoundMap& map) { return versions.contains(map.version); });
  });
}

}  // namespace patchcensus
