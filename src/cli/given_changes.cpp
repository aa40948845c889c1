#include "cli/given_changes.h"

#include <filesystem>

#include "analyses/import/reclassed_source.h"
#include "base/names.h"
#include "census/overlay_codes.h"
#include "census/region_job.h"
#include "census/same_place.h"
#include "cli/raster_options.h"
#include "edits/shape_text.h"
#include "raster/vector/place_changes.h"
#include "raster/vector/read_shapes.h"

namespace patchcensus {
namespace {

Result<Shapes> shapes_in(const Json& value, ShapeUse use, const std::vector<std::string>& outputs) {
  if (value.is_string()) return shapes_from_file(value, use, outputs);
  const std::string text = value.dump();
  TRY_ASSIGN(const JsonView geojson, JsonView::of_object(text));
  return shapes_from_geojson(geojson, use).map_error(std::bind_front(about_shapes, use));
}

}  // namespace

bool is_a_clusters_name(const Json& value) {
  std::error_code ignored;
  return value.is_string() && check_name("set", value.get<std::string>()) &&
         !std::filesystem::exists(value.get<std::string>(), ignored);
}

Result<std::vector<OverlayChoice>> open_overlays(std::vector<OverlayChoice> overlays,
                                                 const std::vector<std::string>& outputs) {
  for (OverlayChoice& each : overlays) {
    const RasterArgument raster{.path = each.raster, .role = "mask"};
    Job own{.reclass = each.counts_years ? Reclass() : each.rule};
    const bool applies_rule = !own.reclass.empty();
    TRY_ASSIGN(each.cells, raster.open(own, outputs).map_error([&](Error error) {
      return each.about(std::move(error));
    }));
    TRY(check_codes_of_overlay(each, codes_of(*each.cells)));
    if (applies_rule && was_read_with(each.rule, *each.cells)) each.rule = {};
  }
  return overlays;
}

std::vector<OverlayChoice> for_years_of(const Job& job, std::vector<OverlayChoice> overlays) {
  for (size_t i = 0; const OverlayChoice& each : overlays_of(job)) {
    if (each.counts_years) overlays[i].rule = each.rule;
    ++i;
  }
  return overlays;
}

Result<LocalChanges> LocalChanges::load(const Job& job, const std::vector<std::string>& outputs) {
  LocalChanges changes;
  changes.given_.barrier_width_m = barrier_width_of(job);
  for (const ShapeUse use : all_shape_uses) {
    if (!job.request.contains(name_of(use))) continue;
    TRY_ASSIGN(changes.given_.of(use), shapes_in(job.request[name_of(use)], use, outputs));
  }
  TRY_ASSIGN(changes.overlays_, open_overlays(overlays_of(job), outputs));
  for (const Overlay& each : changes.overlays_)
    changes.given_.overlays.push_back(each.cells->info());
  return changes;
}

Result<OpenChanges> LocalChanges::on(const Job& job, const MapInfo& map, bool for_verify) {
  const auto overlays = for_years_of(job, overlays_);
  last_.overlays = {overlays.begin(), overlays.end()};
  TRY(check_changes(given_, map));
  if (last_grid_ == grid_key(map)) return last_;
  if (!first_crs_) first_crs_ = map.crs_wkt;
  TRY(check_same_place(given_, *first_crs_, map.crs_wkt));
  TRY_ASSIGN(PlacedChanges placed, place_changes(given_, map));
  if (for_verify) last_.plain = std::make_shared<PlacedChanges>(placed);
  TRY_ASSIGN(IndexedChanges ready, indexed(std::move(placed), map));
  last_.indexed = std::make_shared<IndexedChanges>(std::move(ready));
  last_grid_ = grid_key(map);
  return last_;
}

Result<> LocalChanges::check_unchanged() const {
  for (const Overlay& each : overlays_) TRY(each.cells->check_unchanged());
  return {};
}

void add_shape_use_option(CLI::App& command, std::string& use) {
  std::set<std::string> names;
  for (const ShapeUse each : all_shape_uses) names.insert(name_of(each));
  command.add_option("--as", use, "Read the file as the option of this name does, not as regions")
      ->check(CLI::IsMember(names))
      ->excludes("--region-field", "--region-layer");
}

Result<std::string> take_shapes_to_send(Job& job, const std::vector<std::string>& outputs) {
  std::string members;
  for (const ShapeUse use : all_shape_uses) {
    const auto value = job.request.find(name_of(use));
    if (value == job.request.end() || is_a_clusters_name(*value)) continue;
    TRY_ASSIGN(const Shapes shapes, shapes_in(*value, use, outputs));
    members += fmt::format(R"("{}":{},)", name_of(use), to_geojson(shapes, use));
    job.request.erase(value);
  }
  return members;
}

}  // namespace patchcensus
