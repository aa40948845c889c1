#include "control/admission/placer.h"

#include <malloc.h>

#include "analyses/rank/candidates.h"
#include "analyses/regions/region_batches.h"
#include "census/earlier_imports.h"
#include "census/fit_to_map.h"
#include "census/imported_map.h"
#include "census/region_job.h"
#include "census/region_rows.h"
#include "census/same_place.h"
#include "census/zones.h"
#include "control/admission/maps_agree.h"
#include "control/admission/request_changes.h"
#include "control/admission/saved_legends.h"
#include "control/maps.h"
#include "control/region_sets.h"
#include "net/side_by_side.h"
#include "raster/sandboxed/placing.h"
#include "raster/vector/zones.h"
#include "regions/geojson.h"
#include "regions/long_edges.h"
#include "store/remembering_store.h"
#include "store/round_of_reads.h"

namespace patchcensus {
namespace {

// Polygons are held as they were drawn, as they lie on the map, and as they are stored.
constexpr uint64_t copies_of_polygons = 3;

// A sandbox moves them into the map's CRS, and both sides hold its request meanwhile.
constexpr uint64_t copies_while_moving = copies_of_polygons + 1;

// Polygons are up to millions of small blocks, which each thread's heap would keep for itself.
constexpr size_t bytes_worth_a_trim = 1 << 20;

constexpr std::chrono::seconds longest_wait_for_parsing(5);

constexpr double seconds_for_discs = 12;  // Of the processor, as for polygons.

// Each takes as much time and memory as the first.
constexpr size_t max_grids = 8;

// A sandbox that finds no room speaks of the workers.
Error about_this_node(Error error) {
  if (!is_short_of_room(error)) return error;
  return {Problem::unavailable,
          "This control node is placing as many shapes as its memory holds; try again."};
}

}  // namespace

bool Placing::is_current(const LiveRecords& live) const {
  if (zones) {
    const auto* map = find_in(live.maps, zones->name);
    if (map == nullptr || map->record.version != zones->version) return false;
  }
  const auto* now = find_in(live.region_sets, set.name);
  return resolved.is_current(live) &&
         (set.name.empty() || (now != nullptr && now->record.upload_id == set.upload_id));
}

std::string version_of(const RegionSetRecord& set) {
  return fmt::format("{:016x}", checksum(set.upload_id));
}

std::map<std::string, std::string> Placing::inputs() const {
  std::map<std::string, std::string> versions;
  for (const auto& [map, asked] : resolved.overlays)
    versions["maps/" + map.record.name] = map.record.version;
  if (zones) versions["maps/" + zones->name] = zones->version;
  if (!set.name.empty()) versions["regions/" + set.name] = version_of(set);
  for (const auto& [use, each] : resolved.shape_sets)
    versions["regions/" + each.name] = version_of(each);
  return versions;
}

bool Placing::is_private() const {
  return set.is_private || (earlier && earlier->is_private) ||
         std::ranges::any_of(resolved.shape_sets,
                             [](auto& each) { return each.second.is_private; });
}

void name_region_field(Json& request) {
  if (request["region_field"].is_null()) request["region_field"] = default_region_field;
}

Result<Placing> placing_for(const Visible& live, Json request, SharedGeoJson geojson,
                            std::optional<JobRecord> earlier) {
  Placing placing{.geojson = std::move(geojson), .earlier = std::move(earlier)};
  TRY_ASSIGN(placing.resolved, resolve(live, std::move(request)));
  const Job& job = placing.resolved.job;
  if (placing.has_polygons() || job.region_field.empty()) return placing;
  if (job.region_set.empty()) return lacks_regions();
  if (job.region_set.starts_with(zones_prefix)) {
    if (!job.radii.empty())
      return fail(Problem::bad_input, "Zones are no points; leave out --radii.");
    if (job.region_field != default_region_field) return zones_have_no_field();
    TRY_ASSIGN(const auto zones, find_map(live, job.region_set.substr(zones_prefix.size())));
    placing.zones = zones.record;
    return placing;
  }
  if (!live.region_set(job.region_set) && live.map(job.region_set)) {
    return fail(Problem::not_found,
                "There are no regions named {0}; for the zones of that map, write map:{0}.",
                job.region_set);
  }
  TRY_ASSIGN(const auto set, live.region_set(job.region_set));
  placing.set = set.record;
  return placing;
}

Result<std::shared_ptr<const PagedSet>> Placer::directory_for(const Placing& placing) {
  const Job& job = placing.resolved.job;
  TRY_ASSIGN(auto set, paged_.pages.get<PagedSet>(placing.set.upload_id, [&] {
    return read_directory(store_, placing.set);
  }));
  if (set->field != job.region_field) return unnamed_feature(1, job.region_field, {set->field});
  if (set->kind == job.features()) return set;
  return fail(Problem::bad_input, "The set {} has polygons; leave out --radii.", placing.set.name);
}

Result<PagedSet> Placer::pages_for(const Placing& placing, MapInfo map, Store& store,
                                   const std::string& folder, const Reserve& reserve) {
  Job job = placing.resolved.job;
  TRY(fit_to_map(job, map));
  TRY(check_job(job, map));
  if (placing.set.is_paged && !picks_regions(job)) {
    TRY_ASSIGN(const auto set, directory_for(placing));
    return pages_on_the_map(*set, job, map);
  }
  TRY_ASSIGN(const RegionLayer layer, layer_for(placing, reserve));
  const uint64_t usual_bytes = (placing.geojson ? placing.geojson->size() : 0) +
                               (copies_while_moving + 1) * memory_bytes_of(layer.regions);
  TRY(reserve(usual_bytes));
  TRY(check_and_reproject(layer, map, flawed_regions_of(job), [&](uint64_t bytes) {
        return reserve(usual_bytes + bytes);
      }).map_error(about_this_node));
  TRY_ASSIGN(PagedSet set, write_pages(store, folder, layer, /*field=*/"", job.features()));
  return pages_on_the_map(std::move(set), job, map);
}

// Nothing if the set has no such pages, or one cannot be read.
std::optional<RegionLayer> Placer::pick_beside_geojson(const Placing& placing,
                                                       const Reserve& reserve) {
  const Job& job = placing.resolved.job;
  if (placing.set.features <= most_regions_without_pages) return std::nullopt;
  const auto set = paged_.pages.get<PagedSet>(placing.set.upload_id, [&]() -> Result<PagedSet> {
    auto directory = read_directory_beside_geojson(store_, placing.set);
    return directory || directory.error().problem == Problem::unavailable ? directory : PagedSet();
  });
  if (!set || (*set)->names.empty() || (*set)->field != job.region_field ||
      (*set)->kind != job.features())
    return std::nullopt;
  auto found =
      pick_from_pages(store_, paged_, **set, names_picked_by(job), reserve, placing.before_reading);
  return found ? std::optional(std::move(*found)) : std::nullopt;
}

Result<std::shared_ptr<const std::string>> Placer::text_of(const RegionSetRecord& set) {
  return texts_.get(set.upload_id, [&] {
    return read_region_set(store_, set).map([](std::string text) {
      return std::make_shared<const std::string>(std::move(text));
    });
  });
}

// A set's upload never changes, so what was parsed of it stays true.
Result<RegionLayer> Placer::layer_for(const Placing& placing, const Reserve& reserve) {
  const Job& job = placing.resolved.job;
  const auto parse = [&](const std::string& text) {
    return regions_from_geojson(JsonView::of_checked_object(text), job.region_field, job.features(),
                                placing.geojson ? Nameless::numbered : Nameless::refused,
                                Flawed::kept);
  };
  const auto read_set = [&]() -> Result<RegionLayer> {
    TRY(reserve(memory_per_geojson_byte * placing.set.size_bytes));
    TRY_ASSIGN(const auto text, text_of(placing.set));
    return parse(*text);
  };
  if (placing.geojson) {
    return parse(*placing.geojson).and_then(std::bind_front(regions_picked_by, std::cref(job)));
  }
  if (const auto& zones = placing.zones) {
    TRY_ASSIGN(const auto all, zones_.get(zones->folder, [&] {
      return open_imported_map(borrowed(store_), zones->folder)
          .and_then([&](const auto& map) { return zones_of(*map, reserve); })
          .map([](RegionLayer layer) {
            cut_long_edges(layer.regions);
            return std::make_shared<const RegionLayer>(std::move(layer));
          });
    }));
    TRY(reserve(memory_bytes_of(all->regions)));
    RegionLayer kept = *all;
    drop_zones_of_no_data(kept, zones->legend);
    TRY_ASSIGN(const auto facts,
               maps_.get(zones->folder, [&] { return read_facts(store_, zones->folder); }));
    std::vector<Code> codes;
    codes.reserve(kept.regions.size());
    for (const Region& zone : kept.regions) codes.push_back(parse_code(zone.name).value());
    TRY(check_earlier_zones(facts->info, codes));
    if (kept.regions.empty())
      return fail(Problem::bad_input, "By its legend, the map of zones has no data; name another.");
    return regions_picked_by(job, std::move(kept));
  }
  if (placing.set.is_paged) {
    TRY_ASSIGN(const auto set, directory_for(placing));
    if (!picks_regions(job)) {
      TRY_ASSIGN(const auto all, whole_paged_sets_.get(placing.set.upload_id, [&] {
        return read_all_pages(store_, placing.set, reserve).map([](RegionLayer layer) {
          return std::make_shared<const RegionLayer>(std::move(layer));
        });
      }));
      TRY(reserve(memory_bytes_of(all->regions)));
      return *all;
    }
    TRY_ASSIGN(auto found, pick_from_pages(store_, paged_, *set, names_picked_by(job), reserve,
                                           placing.before_reading));
    return regions_picked_by(job, std::move(found));
  }
  if (!picks_regions(job)) return read_set();
  if (auto found = pick_beside_geojson(placing, reserve))
    return regions_picked_by(job, std::move(*found));
  const std::string key =
      fmt::format("{} {} {}", placing.set.upload_id, job.radii.empty(), job.region_field);
  const auto index_set = [&] {
    return read_set().map(
        [](RegionLayer layer) { return std::make_shared<const RegionsByName>(std::move(layer)); });
  };
  // Requests that come together wait for the first to parse it, unless its read hangs.
  TRY_ASSIGN(const auto all, sets_.get(key, [&] {
    const std::unique_lock turn(parsing_a_set_,
                                std::chrono::system_clock::now() + longest_wait_for_parsing);
    return sets_.get(key, index_set);
  }));
  return all->picked_by(job);
}

Result<RegionSet> Placer::place_on(const MapFacts& map, const MapRecord& record, const Job& job,
                                   const MapInfo& first_map, const Placing& placing,
                                   const Reserve& reserve) {
  const uint64_t text_bytes = placing.geojson ? placing.geojson->size() : 0;
  const auto reserve_for = [&](const std::vector<Region>& regions) {
    return reserve(text_bytes + copies_of_polygons * memory_bytes_of(regions));
  };
  if (placing.earlier) {
    RememberingStore remembering(store_, texts_);
    Store& store = placing.earlier->expired || placing.earlier->state == JobState::failed
                       ? store_
                       : remembering;
    TRY_ASSIGN(RegionSet set,
               read_earlier_regions(store, *placing.earlier, job, map, record.version, reserve));
    TRY(reserve_for(set.regions()));
    if (!picks_regions(job)) return set;
    TRY_ASSIGN(RegionLayer picked, regions_picked_by(job, {.regions = set.regions()}));
    return RegionSet(std::move(picked.regions), job.frame(map.info).bounds);
  }
  TRY_ASSIGN(RegionLayer layer, layer_for(placing, reserve));
  TRY(check_same_place("regions", layer.crs, first_map.crs_wkt, map.info.crs_wkt));
  const uint64_t copies = layer.crs.empty() ? copies_of_polygons : copies_while_moving;
  const uint64_t usual_bytes = text_bytes + copies * memory_bytes_of(layer.regions);
  const auto reserve_extra = [&](uint64_t bytes) { return reserve(usual_bytes + bytes); };
  TRY(reserve(usual_bytes));
  TRY_ASSIGN(auto moved, regions_on_the_map(std::move(layer), job, map.info, reserve_extra,
                                            placing.zones.has_value())
                             .map_error(about_this_node));
  TRY(reserve_for(moved.regions));
  return std::move(moved).place(job, map.info, seconds_for_discs);
}

// All in one round trip. Whatever goes wrong is left for the map's own read to meet.
void Placer::read_manifests_ahead(const Resolved& resolved) {
  if (store_.puts_at_once() == 1 || !store_.is_remote()) return;
  std::vector<std::string> folders;
  std::vector<StoreRange> manifests;
  for (const auto& map : resolved.maps) {
    if (maps_.has(map.record.folder)) continue;
    manifests.push_back({folders.emplace_back(map.record.folder) + manifest_name});
  }
  if (manifests.size() < 2) return;
  const RoundOfReads round(store_, manifests);
  side_by_side(folders.size(), [&](size_t i) {
    if (round[i])
      std::ignore =
          maps_.get(folders[i], [&] { return read_facts(store_, folders[i], *round[i]); });
  });
}

Result<std::vector<PlacedMap>> Placer::place(const Placing& placing, const Reserve& reserve) {
  const Resolved& resolved = placing.resolved;
  std::vector<PlacedMap> placed;
  read_manifests_ahead(resolved);
  const auto facts_of = [&](const std::string& folder) {
    return maps_.get(folder, [&] { return read_facts(store_, folder); });
  };
  TRY_ASSIGN(const auto tail,
             place_changes_of(placing, std::bind_front(&Placer::text_of, this), facts_of, reserve)
                 .map_error(about_this_node));
  for (const auto& map : resolved.maps) {
    TRY_ASSIGN(placed.emplace_back().facts, facts_of(map.record.folder));
    placed.back().request_tail = tail;
  }
  TRY(check_maps_agree(resolved, placed));
  if (!placing.has_polygons() || (has_region_table(resolved.job) && !placing.earlier))
    return placed;

  std::map<std::string, std::shared_ptr<const RegionSet>> by_grid;
  uint64_t held_bytes = 0;
  const auto place_layer = [&](size_t layer) -> Result<> {
    const MapFacts& map = *placed[layer].facts;
    auto& regions = by_grid[map.grid_key];
    if (by_grid.size() > max_grids) {
      return fail(Problem::bad_input,
                  "A request with polygons may have maps on {} grids at most; send several.",
                  max_grids);
    }
    if (!regions) {
      Job job = resolved.job;
      MapFacts measured = map;
      TRY(fit_to_map(job, measured.info));
      TRY(check_job(job, measured.info));
      TRY_ASSIGN(RegionSet set,
                 place_on(measured, resolved.maps[layer].record, job, placed.front().facts->info,
                          placing, [&](uint64_t more) { return reserve(held_bytes + more); }));
      TRY(check_regions(set, job, map.info));
      TRY(check_candidates(job, set));
      TRY(check_largest_result(set, job, map.classes));
      held_bytes += set.memory_bytes();
      regions = std::make_shared<const RegionSet>(std::move(set));
    }
    placed[layer].regions = regions;
    return {};
  };
  for (size_t layer = 0; layer < resolved.layer_count(); ++layer) {
    const Result<> done = place_layer(layer);
    if (done) continue;
    // Polygons that are refused have taken their memory too.
    const size_t text_bytes = placing.geojson ? placing.geojson->size() : placing.set.size_bytes;
    if (text_bytes > bytes_worth_a_trim) malloc_trim(0);
    return fail(layer == 0 ? done.error() : about_layer(resolved, layer, done.error()));
  }
  if (held_bytes > bytes_worth_a_trim) malloc_trim(0);
  return placed;
}

}  // namespace patchcensus
