#include "control/indexes/index_request.h"

#include "base/valid_text.h"
#include "census/class_options.h"
#include "census/layers.h"
#include "ledger/keys.h"

namespace patchcensus {
namespace {

constexpr size_t most_bytes_of_legends = 4 << 10;  // Of one map.

// A history is listed by all its maps in one transaction.
constexpr size_t most_bytes_of_records = 900 << 10;
constexpr size_t bytes_of_listed_indexes = 512;

// The oldest legends make room for it.
void declare(const std::string& legend, std::vector<std::string>& legends) {
  if (std::ranges::count(legends, legend) > 0) return;
  legends.push_back(legend);
  size_t bytes = 0;
  for (const std::string& each : legends) bytes += each.size();
  for (; bytes > most_bytes_of_legends; legends.erase(legends.begin()))
    bytes -= legends.front().size();
}

bool fit_one_job(const std::vector<Stored<MapRecord>>& maps) {
  if (maps.size() > max_layers) return false;
  size_t bytes = 0;
  for (const auto& map : maps) bytes += encode_record(map.record).size() + bytes_of_listed_indexes;
  return bytes <= most_bytes_of_records;
}

// Unless that makes more than one job may have.
void add_rest_of_series(const LiveRecords& live, std::vector<Stored<MapRecord>>& maps) {
  std::vector<Stored<MapRecord>> all = maps;
  for (const auto& entry : live.maps) {
    const Stored<MapRecord>& other = entry.second;
    const auto is_it = [&](const auto& map) { return map.record.name == other.record.name; };
    const auto is_beside_it = [&](const auto& map) {
      return are_one_series(map.record, other.record);
    };
    if (other.record.indexing.is_wanted && std::ranges::any_of(maps, is_beside_it) &&
        std::ranges::none_of(maps, is_it))
      all.push_back(other);
    if (all.size() > max_layers) return;
  }
  if (fit_one_job(all)) maps = std::move(all);
}

}  // namespace

Result<Proposal> propose_index(const Context& context, const Caller& caller, Json request) {
  for (const auto& [name, value] : request.items()) {
    if (name == "raster" || name == "reclass" || name == "group") continue;
    return fail(
        Problem::bad_input,
        R"(A request for indexes takes "raster", and "reclass" or "group"; leave out "{}".)",
        shortened(name, 100));
  }
  if (request.value("raster", Json()).is_string())
    request["raster"] = Json::array({request["raster"]});
  TRY_ASSIGN(Resolved asked, resolve({context.live(), caller}, std::move(request)));
  Json declared = Json::object();
  for (const char* name : {"reclass", "group"}) {
    if (asked.job.request.contains(name)) declared[name] = asked.job.request[name];
  }
  const std::string legend = with_groups_as_a_list(declared).dump();
  if (legend.size() > most_bytes_of_legends) {
    return fail(Problem::bad_input, "A declared legend may have {} KiB; shorten it.",
                most_bytes_of_legends >> 10);
  }
  for (auto& [map, revision, created] : asked.maps) {
    if (!caller.may_act_for(map.owner)) {
      return fail(Problem::denied, "The map {} belongs to {}; ask them or an admin to index it.",
                  map.name, map.owner);
    }
    map.indexing.is_wanted = true;
    map.indexing.withdrawals = 0;
    if (!declared.empty()) declare(legend, map.indexing.legends);
  }
  TRY_ASSIGN(Proposal proposal, index_job_for(context, std::move(asked.maps)));
  proposal.job.request = legend;
  return proposal;
}

Result<Proposal> index_job_for(const Context& context, std::vector<Stored<MapRecord>> maps) {
  const LiveRecords& live = context.live();
  if (!fit_one_job(maps)) {
    return fail(Problem::bad_input,
                "These {} maps have too long legends to be indexed by one job; name fewer.",
                maps.size());
  }
  if (context.surroundings.index_kinds.contains(history_kind)) add_rest_of_series(live, maps);
  Proposal proposal{.job = {.kind = JobKind::index,
                            .analysis = "index",
                            .map_name = maps.front().record.name,
                            .request = "{}"}};
  for (Stored<MapRecord>& map : maps) {
    MapRecord& record = map.record;
    record.indexing.is_due = false;
    proposal.job.maps.push_back({record.name, record.version, record.folder});
    if (record.indexing == live.maps.at(record.name).record.indexing) {
      proposal.transaction.conditions.push_back({keys::maps + record.name, map.revision});
    } else {
      add_rewriting(live, map, proposal.transaction);
    }
  }
  return proposal;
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
