#include "control/admission/earlier_jobs.h"

#include "analyses/layer_orders.h"
#include "analyses/request_tail.h"
#include "census/class_options.h"
#include "census/fit_to_map.h"
#include "census/imported_map.h"
#include "census/same_codes.h"
#include "census/zones.h"
#include "control/admission/maps_agree.h"
#include "control/admission/saved_legends.h"
#include "control/scheduling/ending.h"

namespace patchcensus {
namespace {

std::map<Code, Code> rules_of(const std::string& saved) {
  return saved.empty() ? std::map<Code, Code>() : rules_of_legend(Json::parse(saved));
}

tl::unexpected<Error> ignores_legend_of(std::string_view what) {
  return fail(Problem::bad_input,
              "It would count cells that the saved legend of {} leaves out; submit it again.",
              what);
}

Result<Resolved> as_resolved(const JobRecord& job, const Order& order,
                             const LegendsOfJob& legends) {
  Json request = Json::parse(json_of_request(order.request), nullptr, false);
  if (request.is_object()) request.erase(map_legends);
  Resolved resolved{.has_layers = job.has_layers};
  const Json of_first = joint_legend(legends.of_maps.front(), "");
  resolved.names_a_legend =
      request.contains("legend") && (job.has_layers || request["legend"] != of_first);
  TRY_ASSIGN(resolved.job, read_job(std::move(request)));
  for (size_t i = 0; i < job.maps.size(); ++i) {
    MapRecord& map = resolved.maps.emplace_back().record;
    map.name = job.maps[i].name;
    map.legend = legends.of_maps[i];
  }
  return resolved;
}

bool gives_layer_a_legend(const Order& order, const std::string& name) {
  const Json request = Json::parse(json_of_request(order.request));
  return std::ranges::any_of(request.value(map_legends, Json::array()), [&](const Json& each) {
    return std::ranges::count(each.at("maps"), Json(name)) > 0;
  });
}

// The map's classes for which that legend has a rule.
std::vector<Code> held_and_ruled(const std::string& saved, std::span<const Code> classes) {
  std::vector<Code> codes;
  for (const auto& [code, to] : rules_of(saved)) {
    if (std::ranges::binary_search(classes, code)) codes.push_back(code);
  }
  return codes;
}

Result<> check_takes_legend(const Resolved& resolved, const Order& order, const MapRecord& map,
                            const MapFacts& facts) {
  if (resolved.names_a_legend) return {};
  for (const Code code : held_and_ruled(map.legend, facts.classes)) {
    const bool is_taken = resolved.has_layers
                              ? gives_layer_a_legend(order, map.name)
                              : resolved.job.asked_reclass().of_legend.contains(code);
    if (!is_taken) return ignores_legend_of(map.name);
  }
  return {};
}

// The job has its shapes only as they were placed, which no longer shows an edge of over 180
// degrees.
bool may_go_the_long_way(const ShapeIndex& shapes, const Rect& map) {
  constexpr int64_t strips = 16;
  int64_t touched = 0;
  for (int64_t strip = 0; strip < strips; ++strip) {
    touched +=
        shapes.may_touch({map.cols * (2 * strip + 1) / (2 * strips), 0, 1, map.rows}) ? 1 : 0;
  }
  return 2 * touched >= strips;
}

Result<> check_edits_and_mask(Store& store, const Resolved& resolved, const Order& order,
                              std::span<const PlacedMap> maps, const std::string& legend_of_mask) {
  if (!needs_placing(resolved.job.request)) return {};
  Job job = resolved.job;
  MapInfo first = maps.front().facts->info;
  TRY(fit_to_map(job, first));
  const OpenMap open = [&](const std::string& folder) -> Result<std::shared_ptr<const PackedMap>> {
    return open_imported_map(borrowed(store), folder);
  };
  TRY_ASSIGN(const OpenChanges changes,
             changes_in(order, job, first, store, open, /*is_root=*/true));
  for (const PlacedMap& map : resolved.has_layers ? maps : maps.last(1)) {
    TRY(check_codes_of_edits(changes.indexed->classes, job.reclass,
                             {map.facts->info, map.facts->classes}));
  }
  if (may_go_the_long_way(changes.indexed->edits, first.rect()) ||
      may_go_the_long_way(changes.indexed->barriers, first.rect())) {
    return fail(Problem::bad_input,
                "Its shapes span half of the map, as they would if they had been drawn the long "
                "way round the Earth; submit it again.");
  }
  const auto mask = mask_of(job);
  if (!mask) return {};
  for (const Code code : held_and_ruled(legend_of_mask, codes_of(*changes.mask).classes)) {
    if (!mask->rule.singles.contains(code) && reclassed(mask->rule, code) != no_data)
      return ignores_legend_of("its mask");
  }
  return check_codes_of_mask(mask->rule, codes_of(*changes.mask));
}

Result<> check_as_if_new(Store& store, const JobRecord& job, const Order& order,
                         const LegendsOfJob& legends) {
  TRY_ASSIGN(const Resolved resolved, as_resolved(job, order, legends));
  std::vector<PlacedMap> maps(job.maps.size());
  for (size_t i = 0; i < maps.size(); ++i) {
    TRY_ASSIGN(maps[i].facts, read_facts(store, job.maps[i].folder));
    TRY(check_takes_legend(resolved, order, resolved.maps[i].record, *maps[i].facts));
  }
  TRY(check_maps_agree(resolved, maps));
  if (!legends.of_zones.empty()) {
    TRY_ASSIGN(const auto zones, read_facts(store, legends.zones_folder));
    if (!held_and_ruled(legends.of_zones, zones->classes).empty())
      return ignores_legend_of("its zones");
  }
  return check_edits_and_mask(store, resolved, order, maps, legends.of_mask);
}

}  // namespace

LegendsOfJob legends_saved_for(const JobRecord& job, const LiveRecords& live) {
  const auto saved_with = [&](const BoundMap& bound) {
    const MapRecord* map = record_of_version(live, bound.version);
    return map != nullptr ? map->legend : "";
  };
  LegendsOfJob legends;
  for (const BoundMap& map : job.maps) legends.of_maps.push_back(saved_with(map));
  if (!job.further_inputs.empty()) legends.of_mask = saved_with(job.further_inputs.front());
  const Json request = Json::parse(json_of_request(job.request), nullptr, false);
  const bool names_a_set = request.contains("regions") && request["regions"].is_string();
  const std::string set = names_a_set ? request["regions"].get<std::string>() : "";
  if (!set.starts_with(zones_prefix)) return legends;
  if (const auto* zones = find_in(live.maps, set.substr(zones_prefix.size()))) {
    legends.of_zones = zones->record.legend;
    legends.zones_folder = zones->record.folder;
  }
  return legends;
}

Result<> check_earlier_job(Store& store, const JobRecord& job, const Order& order,
                           const LegendsOfJob& legends) {
  return check_as_if_new(store, job, order, legends).map_error([](Error error) {
    if (error.problem == Problem::bad_input)
      error.message.insert(0, "An earlier release accepted this job. ");
    return error;
  });
}

}  // namespace patchcensus
