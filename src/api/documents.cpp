#include "api/documents.h"

#include "api/responses.h"
#include "base/timestamp.h"
#include "census/class_options.h"
#include "control/admission/placer.h"
#include "net/url.h"

namespace patchcensus {
namespace {

std::string_view name_of_state(JobState state) {
  if (state == JobState::pending) return "pending";
  return state == JobState::done ? "done" : "failed";
}

void add_state(const JobStatus& status, Json& document) {
  const JobRecord& job = status.job;
  if (job.state == JobState::pending) {
    if (status.queue_position > 0) document["queue_position"] = status.queue_position;
    document["progress"] = status.activity.progress;
    if (!status.activity.waiting_for.empty()) document["waiting_for"] = status.activity.waiting_for;
    return;
  }
  document["ended"] = rfc3339(job.ended_ms);
  if (job.expired) document["expired"] = true;
  if (job.state == JobState::done) return;
  document["reason"] = job.error.message;
  document["cause"] = job.cancelled                             ? "cancelled"
                      : job.error.problem == Problem::damaged   ? "damaged"
                      : status_of(job.error.problem) / 100 == 4 ? "bad_input"
                                                                : "other";
}

}  // namespace

std::string_view name_of(Role role) {
  return role_names[std::min(static_cast<size_t>(role), role_names.size() - 1)];
}

Json as_shown_to(const Caller& caller, Json document) {
  if (caller.role == Role::query) document["owner"] = "";
  return document;
}

// Whoever has a job's id may see it, but a URL may hold a password or a signature.
Json document_of_request(const std::string& text) {
  Json request = with_groups_as_a_list(Json::parse(text, nullptr, false));
  if (request.contains("url")) {
    request["url"] = without_secrets(request["url"].get<std::string>());
  }
  return request;
}

Json document_of(const JobStatus& status) {
  const JobRecord& job = status.job;
  const bool is_import = job.kind == JobKind::import;
  Json document = {{"id", job.id},
                   {"state", name_of_state(job.state)},
                   {"kind", is_import ? "import" : job.analysis},
                   {"user", job.user},
                   {"raster", job.map_name},
                   {"version", job.maps.empty() ? job.id : job.maps.front().version},
                   {"request", document_of_request(job.request)},
                   {"driver", job.driver},
                   {"takeovers", job.takeovers},
                   {"submitted", rfc3339(job.submitted_ms)}};
  for (size_t i = 1; i < job.maps.size(); ++i) {
    document["further_rasters"].push_back(
        {{"raster", job.maps[i].name}, {"version", job.maps[i].version}});
  }
  auto inputs = job.inputs;
  if (!is_import) {  // Earlier releases noted only the mask.
    for (const BoundMap& mask : job.further_inputs) inputs["maps/" + mask.name] = mask.version;
  }
  if (!inputs.empty()) document["inputs"] = inputs;
  if (job.has_layers) document["layers"] = true;
  if (!job.outputs.empty()) document["outputs"] = job.outputs;
  if (!job.request_omits.empty()) document["request_omits"] = job.request_omits;
  add_state(status, document);
  return document;
}

Json entry_of(const Stored<MapRecord>& stored, const Runner& runner) {
  const MapRecord& map = stored.record;
  const Warmth warmth = runner.warmth_of(map.folder);
  const bool has_one_size = map.cell.known && !map.is_cylindrical && !map.distortion.spoils().areas;
  Json indexes = Json::array();
  for (const ListedIndex& index : map.indexing.listed)
    indexes.push_back({{"kind", index.kind}, {"bytes", index.size_bytes}});
  return {{"name", map.name},
          {"version", map.version},
          {"revision", shown_revision(&stored)},
          {"owner", map.owner},
          {"size", {map.shape.cols, map.shape.rows}},
          {"cell_size_m", has_one_size ? Json{map.cell.width_m, map.cell.height_m} : Json()},
          {"bytes", map.size_bytes},
          {"warm", warmth.share},
          {"copies", warmth.copies},
          {"indexes", indexes},
          {"imported", rfc3339(map.imported_ms)}};
}

Json document_of(const Stored<MapRecord>& stored, const Runner& runner) {
  const std::string& legend = stored.record.legend;
  Json document = entry_of(stored, runner);
  for (const std::string& declared : stored.record.indexing.legends)
    document["declared_legends"].push_back(Json::parse(declared, nullptr, false));
  document["legend"] = legend.empty() ? Json() : Json::parse(legend, nullptr, false);
  if (legend.empty() || document["legend"].is_discarded()) return document;
  for (const auto& [code, to] : rules_of_legend(document["legend"]))
    document["legend_rules"][std::to_string(code)] = to == no_data ? "nodata" : "background";
  return document;
}

Json document_of(const Stored<RegionSetRecord>& stored) {
  const RegionSetRecord& set = stored.record;
  return {{"name", set.name},          {"revision", shown_revision(&stored)},
          {"owner", set.owner},        {"features", set.features},
          {"bytes", set.size_bytes},   {"stored", rfc3339(set.stored_ms)},
          {"private", set.is_private}, {"version", version_of(set)}};
}

Json document_of(const TokenRecord& token) {
  Json document = {{"id", token.id},
                   {"user", token.user},
                   {"role", name_of(token.role)},
                   {"created", rfc3339(token.created_ms)}};
  const TokenLimits& limits = token.limits;
  if (!limits.maps.empty()) document["maps"] = limits.maps;
  if (!limits.region_sets.empty()) document["region_sets"] = limits.region_sets;
  if (limits.queries_per_second > 0) document["rate"] = limits.queries_per_second;
  if (token.expires_ms != 0) document["expires"] = rfc3339(token.expires_ms);
  if (token.expired) document["expired"] = true;
  return document;
}

}  // namespace patchcensus
