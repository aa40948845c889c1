#include "control/admission/earlier_jobs.h"

#include "analyses/layer_orders.h"
#include "analyses/regions/region_attachments.h"
#include "analyses/request_tail.h"
#include "census/class_options.h"
#include "census/earlier_imports.h"
#include "census/fit_to_map.h"
#include "census/idle_options.h"
#include "census/region_job.h"
#include "census/region_rows.h"
#include "census/same_codes.h"
#include "census/same_place.h"
#include "census/zones.h"
#include "control/admission/earlier_crs.h"
#include "control/admission/earlier_shapes.h"
#include "control/admission/maps_agree.h"
#include "control/admission/saved_legends.h"
#include "control/scheduling/ending.h"
#include "store/memory_store.h"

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
                             std::span<const std::string> legends) {
  Json request = Json::parse(json_of_request(order.request), nullptr, false);
  if (request.is_object()) request.erase(map_legends);
  Resolved resolved{.has_layers = job.has_layers};
  const Json of_first = joint_legend(legends.front(), "");
  resolved.names_a_legend =
      request.contains("legend") && (job.has_layers || request["legend"] != of_first);
  TRY_ASSIGN(resolved.job, read_job(std::move(request)));
  for (size_t i = 0; i < job.maps.size(); ++i) {
    MapRecord& map = resolved.maps.emplace_back().record;
    map.name = job.maps[i].name;
    map.folder = job.maps[i].folder;
    map.legend = legends[i];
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

Result<> check_shapes(Store& store, const Resolved& resolved, const Order& order,
                      std::span<const PlacedMap> maps) {
  std::set<std::string> grids;
  std::set<Code> codes;
  for (size_t i = 0; i < maps.size(); ++i) {
    const MapFacts& facts = *maps[i].facts;
    Job job = resolved.job;
    MapInfo map = facts.info;
    TRY(fit_to_map(job, map));
    if (grids.insert(facts.grid_key).second) {
      TRY_ASSIGN(const auto changes, placed_changes_in(order.request, order.map_folders[i], store));
      TRY(check_earlier_shapes(changes, map));
      for (const Pen& pen : changes.edits.pens) codes.insert(pen.code);
    }
    if (resolved.has_layers || i + 1 == maps.size())
      TRY(check_codes_of_edits(codes, job, {map, facts.classes}));
  }
  return {};
}

Result<> check_mask(const Reclass& rule, const MapFacts& mask, const std::string& saved) {
  for (const Code code : held_and_ruled(saved, mask.classes)) {
    if (rules_of(saved).at(code) == no_data && !rule.singles.contains(code) &&
        reclassed(rule, code) != no_data)
      return ignores_legend_of("its mask");
  }
  return check_codes_of_mask(rule, {mask.info, mask.classes});
}

Result<> check_zones(Store& store, const Job& job, const MapRecord& zones) {
  TRY_ASSIGN(const auto facts, read_facts(store, zones.folder));
  std::vector<Code> codes = facts->classes;
  if (picks_regions(job)) {
    std::erase_if(codes, [picked = names_picked_by(job)](Code code) {
      return std::ranges::count(picked, std::to_string(code)) == 0;
    });
  }
  for (const Code code : held_and_ruled(zones.legend, codes)) {
    if (rules_of(zones.legend).at(code) == no_data) return ignores_legend_of("its zones");
  }
  return check_earlier_zones(facts->info, codes);
}

// Releases may round differently, and measure a buffer in other ways.
bool are_the_same(const RegionSet& ours, const RegionSet& theirs) {
  if (!std::ranges::equal(ours.regions(), theirs.regions(), {}, &Region::name, &Region::name))
    return false;
  for (size_t i = 0; i < ours.size(); ++i) {
    const auto place_in = [i](const RegionSet& set) {
      const auto& disc = set.disc_of(i);
      return disc ? Box{disc->centre, disc->centre} : box_of(set.box_of(i));
    };
    const Box a = place_in(ours);
    const Box b = place_in(theirs);
    if (std::max({std::abs(a.min.x - b.min.x), std::abs(a.min.y - b.min.y),
                  std::abs(a.max.x - b.max.x), std::abs(a.max.y - b.max.y)}) > 1)
      return false;
  }
  return true;
}

Result<RegionSet> regions_held(Store& store, const std::string& key, Job job,
                               const MapFacts& facts) {
  MapInfo map = facts.info;
  TRY(fit_to_map(job, map));
  const Rect window = job.frame(map).bounds;
  return facts.is_transposed ? fetch_transposed_region_set(store, key, map, window)
                             : fetch_region_set(store, key, window);
}

// Earlier releases took "points" or "candidates" in place of a set that was named beside them. The
// request keeps only that name, so the set is placed again, and compared with what the job holds.
Result<bool> holds_what_it_names(Store& store, const JobRecord& record, Placing placing) {
  placing.resolved.maps.resize(placing.resolved.maps_per_layer());
  Job& job = placing.resolved.job;
  for (const ShapeUse use : all_shape_uses) job.request.erase(name_of(use));
  Placer placer(store);
  TRY_ASSIGN(const auto placed, placer.place(placing, reserve_nothing));
  const MapInfo& map = placed.front().facts->info;
  if (has_region_table(job)) {
    MemoryStore scratch;
    TRY_ASSIGN(const auto named, placer.pages_for(placing, map, scratch, "", reserve_nothing));
    TRY_ASSIGN(const auto held, fetch_directory(store, record.regions_key));
    return std::ranges::equal(named.pages, held.pages, {}, &SetPage::checksum, &SetPage::checksum);
  }
  TRY_ASSIGN(const RegionSet held,
             regions_held(store, record.regions_key, job, *placed.front().facts));
  return are_the_same(*placed.front().regions, held);
}

Result<> check_named_regions(Store& store, const JobRecord& record, const Resolved& resolved,
                             const RecordsOfJob& records) {
  const Job& job = resolved.job;
  Placing placing{.resolved = resolved, .set = records.set, .zones = records.zones};
  placing.earlier = records.earlier;
  const bool names_no_points =
      job_with_regions(job.request) || job.region_set.starts_with(zones_prefix);
  if (names_no_points && !job.radii.empty()) return has_two_kinds_of_regions();
  if (job.region_set.starts_with(zones_prefix) && !records.zones) {
    return fail(Problem::bad_input,
                "Its map of zones is gone, and any saved legend with it; submit it again.");
  }
  if (records.zones) TRY(check_zones(store, job, *records.zones));
  const bool may_have_others = !job.radii.empty() || job.request.contains("to_class");
  if (!may_have_others || job.region_set.empty() || !record.paged_set.empty()) return {};
  if (!placing.has_polygons()) {
    return fail(Problem::bad_input,
                "Its set {} is gone, so nothing shows whether it took other shapes in place of "
                "those; submit it again.",
                job.region_set);
  }
  TRY_ASSIGN(const bool is_sound, holds_what_it_names(store, record, placing));
  return is_sound ? Result<>() : has_two_kinds_of_regions();
}

// Of its first map and the one at `layer`.
Result<> check_shapes_mean_one_place(Store& store, const JobRecord& record, const Job& job,
                                     const Order& order, std::span<const PlacedMap> maps,
                                     size_t layer) {
  const MapFacts& first = *maps.front().facts;
  const MapFacts& other = *maps[layer].facts;
  if (needs_placing(job.request)) {
    TRY_ASSIGN(const auto ours, placed_changes_in(order.request, order.map_folders[0], store));
    TRY_ASSIGN(const auto theirs,
               placed_changes_in(order.request, order.map_folders[layer], store));
    TRY(check_earlier_crs(ours, first.info, theirs, other.info));
  }
  if (mask_of(job)) {
    TRY_ASSIGN(const auto mask, read_facts(store, record.further_inputs.at(0).folder));
    TRY(check_same_place(GivenChanges{.mask = mask->info}, first.info.crs_wkt, other.info.crs_wkt));
  }
  if (record.regions_key.empty()) return {};
  if (has_region_table(job)) {
    TRY_ASSIGN(const auto pages, fetch_directory(store, record.regions_key));
    return check_same_place("regions", pages.crs, first.info.crs_wkt, other.info.crs_wkt);
  }
  TRY_ASSIGN(const auto ours, regions_held(store, record.regions_key, job, first));
  TRY_ASSIGN(const auto theirs,
             regions_held(store, order.layers.at(layer).regions_key, job, other));
  return check_earlier_crs(ours.regions(), first.info, theirs.regions(), other.info);
}

Result<> check_as_if_new(Store& store, const JobRecord& job, const Order& order,
                         const RecordsOfJob& records) {
  TRY_ASSIGN(const Resolved resolved, as_resolved(job, order, records.legends));
  std::vector<PlacedMap> maps(job.maps.size());
  for (size_t i = 0; i < maps.size(); ++i) {
    TRY_ASSIGN(maps[i].facts, read_facts(store, job.maps[i].folder));
    TRY(check_takes_legend(resolved, order, resolved.maps[i].record, *maps[i].facts));
  }
  TRY(check_maps_agree(resolved, maps));
  TRY(check_named_regions(store, job, resolved, records));
  if (needs_placing(resolved.job.request)) TRY(check_shapes(store, resolved, order, maps));
  std::set<std::string> grids;
  for (size_t layer = 1; layer < resolved.layer_count(); ++layer) {
    const MapFacts& map = *maps[layer].facts;
    if (map.info.crs_wkt != maps.front().facts->info.crs_wkt && grids.insert(map.grid_key).second)
      TRY(check_shapes_mean_one_place(store, job, resolved.job, order, maps, layer));
  }
  const auto mask = mask_of(resolved.job);
  if (!mask) return {};
  TRY_ASSIGN(const auto facts, read_facts(store, job.further_inputs.at(0).folder));
  return check_mask(mask->rule, *facts, records.legend_of_mask);
}

}  // namespace

std::optional<std::string> job_to_look_up(const std::string& request) {
  const Json json = Json::parse(json_of_request(request), nullptr, false);
  return json.contains("to_class") ? job_with_regions(json) : std::nullopt;
}

RecordsOfJob records_of(const Stored<JobRecord>& stored, const LiveRecords& live) {
  const JobRecord& job = stored.record;
  const auto saved_with = [&](const BoundMap& bound) {
    const MapRecord* map = record_of_version(live, bound.version);
    return map != nullptr ? map->legend : "";
  };
  RecordsOfJob records;
  for (const BoundMap& map : job.maps) records.legends.push_back(saved_with(map));
  if (!job.further_inputs.empty()) records.legend_of_mask = saved_with(job.further_inputs.front());
  const Json request = Json::parse(json_of_request(job.request), nullptr, false);
  if (!request.contains("regions") || !request["regions"].is_string()) return records;

  // A job has only the name, which meant the last version from before it. Revisions show that of a
  // version that has had the name ever since. Of any other, only the nodes' clocks tell.
  const std::string name = request["regions"];
  if (name.starts_with(zones_prefix)) {
    const auto* map = find_in(live.maps, name.substr(zones_prefix.size()));
    if (map && (map->record.named == absent ? map->revision : map->record.named) < stored.created)
      records.zones = map->record;
  } else if (const auto* set = find_in(live.region_sets, name);
             set && set->revision < stored.created) {
    records.set = set->record;
  }
  if (records.zones || !records.set.name.empty()) return records;

  const auto consider_map = [&](const MapRecord& map) {
    if (std::string(zones_prefix) + map.name == name && map.imported_ms <= job.submitted_ms &&
        (!records.zones || map.imported_ms > records.zones->imported_ms))
      records.zones = map;
  };
  const auto consider_set = [&](const RegionSetRecord& set) {
    if (set.name == name && set.stored_ms <= job.submitted_ms &&
        set.stored_ms >= records.set.stored_ms)
      records.set = set;
  };
  for (const auto& [id, deleted] : live.trash) {
    if (deleted.record.purged || deleted.created < stored.created) continue;
    consider_map(deleted.record.map);
    consider_set(deleted.record.region_set);
  }
  for (const auto& [key, map] : live.maps) consider_map(map.record);
  for (const auto& [key, set] : live.region_sets) consider_set(set.record);
  return records;
}

Result<> check_earlier_job(Store& store, const JobRecord& job, const Order& order,
                           const RecordsOfJob& records) {
  return check_as_if_new(store, job, order, records).map_error([](Error error) {
    if (error.problem == Problem::bad_input)
      error.message.insert(0, "An earlier release accepted this job. ");
    return error;
  });
}

}  // namespace patchcensus
