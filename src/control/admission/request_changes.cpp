#include "control/admission/request_changes.h"

#include "analyses/request_tail.h"
#include "census/edit_options.h"
#include "census/fit_to_map.h"
#include "census/overlay_codes.h"
#include "census/same_codes.h"
#include "census/same_place.h"
#include "control/region_sets.h"
#include "edits/shape_text.h"
#include "raster/vector/place_changes.h"
#include "regions/geojson.h"

namespace patchcensus {
namespace {

constexpr size_t max_grids = 8;

// For each grid: as a sandbox's request and reply, as they were placed, and in the tail.
constexpr uint64_t copies_of_shapes = 5;

// A set of regions joins the features of one name, and to_geojson marks that with an empty one.
// Pages are sorted by place.
Result<> check_keeps_order(const RegionSetRecord& set, std::string_view geojson) {
  constexpr std::string_view mark_of_merging = R"({"type":"MultiPolygon","coordinates":[]})";
  if (!set.is_paged && geojson.find(mark_of_merging) == std::string_view::npos) return {};
  return fail(Problem::bad_input,
              "The set {} holds regions, which have lost the order that edits need; store its file "
              "with `patchcensus regions add --as edits`.",
              set.name);
}

Result<GivenChanges> changes_given(const Placing& placing, const TextOfSet& text_of) {
  GivenChanges given{.barrier_width_m = barrier_width_of(placing.resolved.job)};
  for (const ShapeUse use : all_shape_uses) {
    if (!placing.resolved.job.request.contains(name_of(use))) continue;
    auto stored = std::make_shared<const std::string>("{}");
    const auto& sets = placing.resolved.shape_sets;
    if (const auto set = sets.find(name_of(use)); set != sets.end()) {
      TRY_ASSIGN(stored, text_of(set->second));
      if (use == ShapeUse::edits) TRY(check_keeps_order(set->second, *stored));
    }
    const auto sent = placing.shapes.find(name_of(use));
    const auto text =
        JsonView::of_checked_object(sent == placing.shapes.end() ? *stored : *sent->second);
    TRY_ASSIGN(given.of(use),
               shapes_from_geojson(text, use).map_error(std::bind_front(about_shapes, use)));
  }
  return given;
}

}  // namespace

Result<std::shared_ptr<const std::string>> place_changes_of(const Placing& placing,
                                                            const TextOfSet& text_of,
                                                            const FactsOfFolder& facts_of,
                                                            const Reserve& reserve) {
  const Resolved& resolved = placing.resolved;
  if (!needs_placing(resolved.job.request)) return nullptr;
  uint64_t bytes = 0;
  for (const auto& [use, set] : resolved.shape_sets) bytes += set.size_bytes;
  for (const auto& [use, text] : placing.shapes) bytes += text->size();
  TRY(reserve(memory_per_geojson_byte * bytes));
  TRY_ASSIGN(GivenChanges given, changes_given(placing, text_of));
  ChangesOnMaps changes;
  for (const auto& [map, asked] : resolved.overlays) {
    TRY_ASSIGN(const auto facts, facts_of(changes.overlay_folders.emplace_back(map.record.folder)));
    given.overlays.push_back(facts->info);
    TRY(check_codes_of_overlay(asked, {facts->info, facts->classes}));
  }
  std::map<std::string, size_t> grids;
  const std::set<Code> codes = classes_of_edits(given, overlays_of(resolved.job));
  TRY_ASSIGN(const auto first, facts_of(resolved.maps.front().record.folder));
  for (const auto& each : resolved.maps) {
    TRY_ASSIGN(const auto facts, facts_of(each.record.folder));
    Job job = resolved.job;
    MapInfo map = facts->info;
    TRY(fit_to_map(job, map));
    TRY(check_changes(given, map));
    if (resolved.has_layers || &each == &resolved.maps.back())
      TRY(check_codes_of_edits(codes, job, {map, facts->classes}));
    const auto [grid, is_new] = grids.try_emplace(facts->grid_key, grids.size());
    changes.grid_of_folder[each.record.folder] = grid->second;
    if (!is_new) continue;
    TRY(check_same_place(given, first->info.crs_wkt, map.crs_wkt));
    if (grids.size() > max_grids) {
      return fail(Problem::bad_input,
                  "A request that changes cells may have maps on {} grids at most; send several.",
                  max_grids);
    }
    TRY(reserve(bytes += copies_of_shapes * given.memory_bytes()));
    TRY_ASSIGN(const PlacedChanges placed,
               place_changes(given, map, [&](uint64_t extra) { return reserve(bytes + extra); }));
    const uint64_t placed_bytes = changes.on_each_grid.emplace_back(encode(placed)).size();
    TRY(reserve(bytes +=
                copies_of_shapes * (placed_bytes - std::min(placed_bytes, given.memory_bytes()))));
  }
  return std::make_shared<const std::string>(tail_with(changes));
}

}  // namespace patchcensus
