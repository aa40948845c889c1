#include "cli/given_changes.h"

#include <filesystem>

#include "census/edit_options.h"
#include "census/region_job.h"
#include "census/same_place.h"
#include "cli/raster_options.h"
#include "cli/reclassed_source.h"
#include "control/names.h"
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

bool names_a_set(const Json& value) {
  std::error_code ignored;
  return value.is_string() && check_name("set", value.get<std::string>()) &&
         !std::filesystem::exists(value.get<std::string>(), ignored);
}

}  // namespace

Result<LocalChanges> LocalChanges::load(const Job& job, const std::vector<std::string>& outputs) {
  LocalChanges changes;
  changes.given_.barrier_width_m = barrier_width_of(job);
  for (const ShapeUse use : all_shape_uses) {
    if (!job.request.contains(name_of(use))) continue;
    TRY_ASSIGN(changes.given_.of(use), shapes_in(job.request[name_of(use)], use, outputs));
  }
  if (const auto mask = mask_of(job)) {
    const RasterArgument raster{.path = mask->raster, .role = "mask"};
    Job of_mask{.reclass = mask->rule};
    TRY_ASSIGN(changes.last_.mask, raster.open(of_mask, outputs));
    if (!was_read_with(mask->rule, *changes.last_.mask)) changes.last_.mask_rule = mask->rule;
    changes.given_.mask = changes.last_.mask->info();
  }
  return changes;
}

Result<OpenChanges> LocalChanges::on(const MapInfo& map, bool for_verify) {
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
  return last_.mask ? last_.mask->check_unchanged() : Result<>();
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
    if (value == job.request.end() || names_a_set(*value)) continue;
    TRY_ASSIGN(const Shapes shapes, shapes_in(*value, use, outputs));
    members += fmt::format(R"("{}":{},)", name_of(use), to_geojson(shapes, use));
    job.request.erase(value);
  }
  return members;
}

}  // namespace patchcensus
