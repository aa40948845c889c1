#include "control/admission/resolve.h"

#include "analyses/layer_orders.h"
#include "base/names.h"
#include "census/edit_options.h"
#include "census/measured_map.h"
#include "census/region_job.h"
#include "census/region_rows.h"
#include "census/table_filters.h"
#include "control/admission/saved_legends.h"
#include "control/maps.h"

namespace patchcensus {
namespace {

constexpr uint64_t max_tiles = 250'000'000;

// A region costs a report, which with many classes takes as long as labeling this many tiles.
constexpr uint64_t tiles_per_region = 32;

// Regions take up `cells`, which may be fewer or more than the bounds hold.
uint64_t tiles_asked_for(const Job& job, const Rect& bounds, uint64_t cells) {
  if (!job.tile) return 1;
  const int64_t side = std::min(*job.tile, max_side_cells);
  const uint64_t in_bounds = divide_up(bounds.cols, side) * divide_up(bounds.rows, side);
  return static_cast<uint64_t>(Uint128{in_bounds} * cells / bounds.cell_count());
}

Result<std::string> map_name_in(const Json& value, const std::string& field) {
  if (!value.is_string()) {
    return fail(Problem::bad_input, "The request must be a JSON object whose \"{}\" names a map.",
                field);
  }
  TRY(check_name("map", value.get<std::string>()));
  return value.get<std::string>();
}

bool is_pattern(const Json& value) {
  return value.is_string() && value.get_ref<const std::string&>().find('*') != std::string::npos;
}

Result<std::vector<const Stored<MapRecord>*>> maps_matching(const Visible& live,
                                                            const std::string& pattern) {
  TRY(check_pattern("map", pattern));
  auto found = live.maps(pattern);
  if (!found.empty()) return found;
  return fail(Problem::not_found, "No map's name matches {}; `patchcensus maps` lists them.",
              pattern);
}

Result<std::vector<Stored<MapRecord>>> maps_named(const Visible& live, const Json& names) {
  std::vector<Stored<MapRecord>> maps;
  for (const Json& each : names) {
    if (is_pattern(each)) {
      TRY_ASSIGN(const auto matching, maps_matching(live, each));
      for (const auto* map : matching) {
        if (maps.size() <= max_layers) maps.push_back(*map);
      }
    } else {
      TRY_ASSIGN(maps.emplace_back(), find_map(live, each));
    }
    if (maps.size() > max_layers) {
      return fail(Problem::bad_input, "A request may name {} maps at most; send several.",
                  max_layers);
    }
  }
  return maps;
}

Result<> check_each_is_named_once(const std::vector<Stored<MapRecord>>& maps) {
  std::set<std::string_view> seen;
  for (const auto& map : maps) {
    if (seen.insert(map.record.name).second) continue;
    return fail(Problem::bad_input, "The request names the map {} twice; name it once.",
                map.record.name);
  }
  return {};
}

Json legends_of(const std::vector<Stored<MapRecord>>& maps) {
  std::map<std::string_view, std::vector<std::string>> names_by_legend;
  for (const auto& map : maps) {
    if (!map.record.legend.empty()) names_by_legend[map.record.legend].push_back(map.record.name);
  }
  Json legends = Json::array();
  for (const auto& [legend, names] : names_by_legend) {
    legends.push_back({{"maps", names}, {"legend", Json::parse(legend, nullptr, false)}});
  }
  return legends;
}

// A legend in the ledger comes after the request's, and before the map's own.
Result<> add_legends(Resolved& found, Json request) {
  found.names_a_legend = found.job.request.contains("legend");
  const bool takes_saved = !found.names_a_legend;
  Json saved = takes_saved && !found.has_layers
                   ? joint_legend(found.maps.front().record.legend, found.maps.back().record.legend)
                   : Json();
  if (!saved.is_null()) {
    request["legend"] = std::move(saved);
    TRY_ASSIGN(found.job, read_job(std::move(request)));
  }
  Json ordered = found.job.request;
  if (takes_saved && found.has_layers) {
    if (Json legends = legends_of(found.maps); !legends.empty()) {
      ordered[map_legends] = std::move(legends);
    }
  }
  found.request = ordered.dump();
  return {};
}

Result<> add_versions(const Visible& live, Resolved& found) {
  for (const FoundOverlay& each : found.overlays) found.request += "\n" + each.map.record.version;
  for (const ShapeUse use : all_shape_uses) {
    const auto name = found.job.request.find(name_of(use));
    if (name == found.job.request.end() || !name->is_string()) continue;
    TRY_ASSIGN(const auto set, live.region_set(*name));
    found.shape_sets[name_of(use)] = set.record;
    found.request += "\n" + set.record.upload_id;
  }
  return {};
}

}  // namespace

Result<std::vector<FoundOverlay>> find_overlays(const Visible& live, Job& job) {
  std::vector<FoundOverlay> found;
  if (job.request.contains("burn") && job.request["burn"].is_string())
    job.request["burn"] = Json::array({job.request["burn"]});
  for (size_t burns = 0; const OverlayChoice& choice : overlays_of(job)) {
    if (!check_name("map", choice.raster)) {
      return fail(choice.about(
          {Problem::bad_input,
           "On a cluster, a mask is the name of a map; import it first, with a --reclass "
           "if it holds heights or the like."}));
    }
    TRY_ASSIGN(const auto map, find_map(live, choice.raster));
    found.push_back({map, choice});
    if (choice.counts_years) continue;
    Json& text = choice.burns ? job.request["burn"][burns++] : job.request["mask"];
    const std::string narrower = mask_without_no_data(choice, map.record.legend);
    if (!narrower.empty()) text = choice.text_with(narrower);
  }
  return found;
}

bool Resolved::is_current(const LiveRecords& live) const {
  const auto is_same = [&](const Stored<MapRecord>& map) {
    const auto* now = find_in(live.maps, map.record.name);
    return now != nullptr && now->record.version == map.record.version;
  };
  for (const auto& [use, set] : shape_sets) {
    const auto* now = find_in(live.region_sets, set.name);
    if (now == nullptr || now->record.upload_id != set.upload_id) return false;
  }
  return std::ranges::all_of(maps, is_same) &&
         std::ranges::all_of(overlays, is_same, &FoundOverlay::map);
}

Result<std::string> take_map_name(Json& request, const std::string& field) {
  TRY_ASSIGN(std::string name,
             map_name_in(request.is_object() ? request.value(field, Json()) : Json(), field));
  request.erase(field);
  return name;
}

Result<Resolved> resolve(const Visible& live, Json request) {
  Json names = request.is_object() ? request.value("raster", Json()) : Json();
  const bool is_list = names.is_array() || is_pattern(names);
  if (!names.is_array() || names.empty()) names = Json::array({names});
  for (const Json& each : names) {
    if (!is_pattern(each)) TRY(map_name_in(each, "raster"));
  }
  request.erase("raster");
  Resolved found;
  TRY_ASSIGN(found.job, read_job(request));
  TRY(check_filters_have_a_table(found.job));
  const size_t years = years_of(found.job.request).size();
  found.has_layers = (is_list || years > 0) && analysis_of(found.job).maps.size() == 1;
  if (!found.has_layers && std::ranges::none_of(names, is_pattern)) {
    TRY(check_map_count(found.job, names.size()));
  }
  TRY_ASSIGN(found.maps, maps_named(live, names));
  TRY(check_map_count(found.job, found.maps_per_layer()));
  if (found.has_layers) {
    TRY(check_each_is_named_once(found.maps));
    TRY(check_one_map_for_years(found.job.request, found.maps.size()));
    if (years > 0) found.maps.resize(years, found.maps.front());
    for (const Option& option : analysis_of(found.job).options) {
      if (option.output == OutputKind::none || option.fallback != true) continue;
      if (request.value(option.name, Json()).is_null()) found.job.request[option.name] = false;
    }
    TRY(check_may_have_layers(found.job));
  }
  TRY_ASSIGN(found.overlays, find_overlays(live, found.job));
  for (const char* name : {"mask", "burn"}) {
    if (found.job.request.contains(name)) request[name] = found.job.request[name];
  }
  TRY(add_legends(found, std::move(request)));
  TRY(add_versions(live, found));
  return found;
}

tl::unexpected<Error> lacks_regions() {
  return fail(Problem::bad_input, "A job with a \"region_field\" needs \"regions\"; add them.");
}

uint64_t tiles_of_work(const Extent& extent) {
  return extent.tiles + extent.regions * tiles_per_region;
}

Result<Extent> fit_and_measure(Job& job, std::span<const MapInfo> maps,
                               const std::optional<PolygonCount>& polygons) {
  Extent extent;
  TRY_ASSIGN(extent.cost, fit_job(job, maps));
  const Rect bounds = job.frame(maps.front()).bounds;
  extent.cells = polygons ? polygons->covered_cells : bounds.cell_count();
  extent.regions = job.grid ? square_grid(job, as_measured_by(job, maps.front())).value().squares()
                   : polygons ? polygons->regions
                              : 0;
  extent.tiles = tiles_asked_for(job, bounds, extent.cells);
  extent.cells +=
      further_cells_of(job, maps.front(), extent.cells, extent.regions) / extent.cost.per_cell;
  if ((has_region_table(job) ? extent.tiles : tiles_of_work(extent)) <= max_tiles) return extent;
  return fail(Problem::bad_input, "That makes {} tiles, and a job may have {}; use larger ones.",
              tiles_of_work(extent), max_tiles);
}

Error about_layer(const Resolved& resolved, size_t layer, Error error) {
  if (!resolved.has_layers) return error;
  return about_layer(resolved.maps[layer].record.name, std::move(error));
}

}  // namespace patchcensus
