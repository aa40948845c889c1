#include "control/admission/earlier_jobs.h"

#include "analyses/layer_orders.h"
#include "analyses/request_tail.h"
#include "census/class_options.h"
#include "census/same_codes.h"
#include "cluster/messages.h"
#include "control/admission/maps_agree.h"
#include "control/admission/saved_legends.h"
#include "control/scheduling/ending.h"

namespace patchcensus {
namespace {

// An accepted request holds the legend that it took from its maps, unless it named one. Saved
// legends that give one code two names were accepted only in the second case.
bool is_saved_legend(const Json& legend, std::span<const std::string> saved) {
  if (legend != joint_legend(saved.front(), saved.back())) return false;
  const Legend ours = legend_from(legend);
  const Legend reversed = legend_from(joint_legend(saved.back(), saved.front()));
  return std::ranges::equal(
      ours, reversed, [](const auto& a, const auto& b) { return a.second.name == b.second.name; });
}

Result<Resolved> as_resolved(const JobRecord& job, const Order& order,
                             std::span<const std::string> legends) {
  Json request = Json::parse(json_of_request(order.request), nullptr, false);
  if (request.is_object()) request.erase(map_legends);
  Resolved resolved{.has_layers = job.has_layers};
  resolved.names_a_legend = request.contains("legend") &&
                            (job.has_layers || !is_saved_legend(request["legend"], legends));
  TRY_ASSIGN(resolved.job, read_job(std::move(request)));
  for (size_t i = 0; i < job.maps.size(); ++i) {
    MapRecord& map = resolved.maps.emplace_back().record;
    map.name = job.maps[i].name;
    map.folder = job.maps[i].folder;
    map.legend = legends[i];
  }
  return resolved;
}

Result<> check_as_if_new(Store& store, const JobRecord& job, const Order& order,
                         std::span<const std::string> legends) {
  if (job.admitted_by == 0) {
    return fail(Problem::bad_input,
                "Only the jobs of 0.4.0 or later go on after an upgrade; submit it again.");
  }
  if (job.maps.empty()) return {};
  TRY_ASSIGN(const Resolved resolved, as_resolved(job, order, legends));
  std::vector<PlacedMap> maps(job.maps.size());
  for (size_t i = 0; i < maps.size(); ++i) {
    TRY_ASSIGN(maps[i].facts, read_facts(store, job.maps[i].folder));
  }
  TRY(check_maps_agree(resolved, maps));
  const auto mask = mask_of(resolved.job);
  if (!mask) return {};
  TRY_ASSIGN(const auto facts, read_facts(store, job.further_inputs.at(0).folder));
  return check_codes_of_mask(mask->rule, {facts->info, facts->classes});
}

}  // namespace

bool is_of_earlier_release(const JobRecord& job) {
  return job.admitted_by < format_version;
}

std::vector<std::string> saved_legends_of(const JobRecord& job, const LiveRecords& live) {
  std::vector<std::string> legends;
  for (const BoundMap& bound : job.maps) {
    const MapRecord* map = record_of_version(live, bound.version);
    legends.push_back(map != nullptr ? map->legend : "");
  }
  return legends;
}

Result<> check_earlier_job(Store& store, const JobRecord& job, const Order& order,
                           std::span<const std::string> legends) {
  return check_as_if_new(store, job, order, legends).map_error([](Error error) {
    if (error.problem == Problem::bad_input)
      error.message.insert(0, "An earlier release accepted this job. ");
    return error;
  });
}

}  // namespace patchcensus
