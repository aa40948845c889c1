#include "analyses/fetch_ahead.h"

#include "census/pack_rims.h"
#include "census/reuse.h"
#include "packed/task_blocks.h"
#include "store/round_of_reads.h"

namespace patchcensus {
namespace {

// A leaf that reads more does so pack by pack, and may well find summaries instead.
constexpr uint64_t most_cells = 4 * pack_side * pack_side;
constexpr size_t most_packs = 512;
constexpr size_t most_places = 1024;

bool may_fetch_ahead(const Store& store, const Order& order) {
  return order.form != OrderForm::job && store.puts_at_once() > 1 && store.is_remote();
}

void add_missing(const std::shared_ptr<const PackedMap>& map, std::span<const Rect> places,
                 std::vector<WantedPack>& missing) {
  const PackGrid grid = map->manifest().grid();
  std::map<size_t, std::vector<Rect>> parts_of;
  for (const Rect& place : places) {
    const Rect within = intersect(place, map->info().rect());
    if (within.empty()) continue;
    for (const size_t pack : grid.touching(within)) {
      parts_of[pack].push_back(intersect(within, grid.rect_of(pack)));
    }
  }
  for (auto& [pack, parts] : parts_of) {
    const auto is_cached = [&, pack = pack](const Rect& part) {
      return map->has_cached(pack, map->file_for(pack, part));
    };
    if (missing.size() < most_packs && !map->has_cached(pack, PackFile::cells) &&
        !std::ranges::all_of(parts, is_cached)) {
      missing.push_back({map, pack, std::move(parts)});
    }
  }
}

}  // namespace

std::vector<std::shared_ptr<const PackedMap>> open_maps_ahead(Workloads& workloads,
                                                              const Order& order) {
  std::vector<std::shared_ptr<const PackedMap>> maps;
  if (!may_fetch_ahead(workloads.store(), order)) return maps;
  std::vector<std::string> closed;
  std::vector<StoreRange> manifests;
  for (std::string& folder : folders_of_pass(order)) {
    if (auto map = workloads.find_map(folder)) {
      maps.push_back(std::move(map));
    } else {
      manifests.push_back({folder + manifest_name});
      closed.push_back(std::move(folder));
    }
  }
  if (closed.empty()) return maps;
  // Tasks that open a single map share one read of its manifest.
  if (closed.size() < 2) manifests.clear();
  const RoundOfReads round(workloads.store(), manifests);
  for (size_t i = 0; i < closed.size(); ++i) {
    if (!manifests.empty() && !round[i]) continue;
    auto map =
        workloads.open_map_from(closed[i], manifests.empty() ? std::string_view() : *round[i]);
    if (!map) break;  // The others might each wait as long for the same error.
    maps.push_back(std::move(*map));
  }
  return maps;
}

std::vector<Rect> places_of(const Inputs& inputs, const Rect& leaf) {
  std::vector<Rect> places;
  const auto add = [&, margin = inputs.frame().margin()](const Rect& box) {
    if (const Rect part = intersect(box, leaf); !part.empty())
      places.push_back(grown(part, margin));
  };
  // Patches are followed beyond a region's border, mostly as far as the rim of its pack.
  const Rect within = intersect(inputs.bounds(), leaf);
  if (inputs.job.crosses_borders() && !within.empty() &&
      rounded_out(within, pack_side).cell_count() <= most_cells) {
    places.push_back(rounded_out(within, pack_side));
  } else if (inputs.regions && inputs.regions->placed_polygons().size() <= most_places) {
    for (const PlacedPolygon& polygon : inputs.regions->placed_polygons()) add(polygon.box);
  } else {
    add(inputs.bounds());
  }
  return places;
}

void fetch_ahead(Workloads& workloads, const Order& order, std::span<const Rect> places) {
  TaskBlocks* const blocks = TaskBlocks::of_this_thread();
  if (blocks == nullptr || !may_fetch_ahead(workloads.store(), order) || !workloads.cache().files)
    return;
  for (uint64_t cells = 0; const Rect& place : places) {
    if ((cells += place.cell_count()) > most_cells) return;
  }
  std::vector<WantedPack> missing;
  for (const std::string& folder : folders_of_pass(order)) {
    if (const auto map = workloads.find_map(folder)) add_missing(map, places, missing);
  }
  blocks->fetch(workloads.store(), missing);
  if (blocks->held_bytes() > 0) has_task_used_caches = true;  // It can do without them.
}

}  // namespace patchcensus
