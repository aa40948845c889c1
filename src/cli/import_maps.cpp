#include "cli/import_maps.h"

#include "analyses/import/import_job.h"
#include "analyses/import/reclassed_source.h"
#include "base/names.h"
#include "base/text.h"
#include "census/legend_rules.h"
#include "cli/given_changes.h"
#include "cli/import_to_folder.h"
#include "cli/local_layers.h"
#include "cli/local_tables.h"
#include "cli/raster_to_import.h"
#include "edits/corrected_map.h"
#include "grid/role_warnings.h"
#include "packed/packed_map.h"
#include "raster/tiles/tile_listing.h"

namespace patchcensus {
namespace {

using Plans = std::vector<ImportPlan>;

bool has_years(const ImportPlan& plan) {
  return plan.job.request.contains("years");
}

Result<> check_plan(const ImportPlan& plan) {
  if (plan.target.name.empty() == plan.folder.empty()) {
    return fail(Problem::bad_input, "Say where the map goes: either --to FOLDER or --name NAME.");
  }
  TRY(check_no_background(plan.job, "An imported map"));
  const RasterArgument& raster = plan.raster;
  if (plan.target.from.empty()) {
    if (!raster.path.empty() && plan.further_tiles.empty()) return {};
    return fail(Problem::bad_input, "Name one raster to import, or a folder of tiles.");
  }
  if (plan.job.request.contains("group") || plan.job.request.contains("legend")) {
    return fail(Problem::bad_input,
                "With --from, a map keeps its classes and their names; leave out the groups and "
                "the legend, and bring the tiles to its codes with --reclass.");
  }
  if (raster.path.empty() && (!plan.job.reclass.merged_into().empty() || raster.band ||
                              raster.nodata || raster.fill || raster.crs || raster.cell_size)) {
    return fail(Problem::bad_input,
                "With --from, --reclass, --band, --nodata and --fill apply only to tiles, as do "
                "--crs and --cell-size, and there is none; leave them out.");
  }
  return plan.folder.empty() ? check_name("map", plan.target.from) : Result<>();
}

bool is_url(const std::string& path) {
  return std::ranges::any_of(std::array{"http://", "https://", "s3://", "file://"},
                             [&](const char* scheme) { return path.starts_with(scheme); });
}

// They open no archive, and get no file of this machine as a grid.
bool is_for_the_workers(const ImportPlan& plan) {
  const RasterArgument& raster = plan.raster;
  const auto is_zipped = [&](const std::string& tile) {
    return path_of_tile(raster.path, tile) != raster.path + tile;
  };
  return plan.folder.empty() && !plan.upload && is_url(raster.path) &&
         std::ranges::none_of(raster.tiles, is_zipped) &&
         (plan.like.empty() || is_a_clusters_name(plan.like));
}

// The star in the plan's name stands for `name`. `why` begins the error if there is none.
Result<> put_in_name(const std::string& name, std::string_view why, ImportPlan& plan) {
  std::string& pattern = plan.folder.empty() ? plan.target.name : plan.folder;
  const size_t star = pattern.rfind('*');
  if (star == std::string::npos)
    return fail(Problem::bad_input, "{}, so put a * where its name goes, as in --name 'cover_*'.",
                why);
  pattern.replace(star, 1, name);
  return check_name("map", plan.folder.empty() ? pattern : name);
}

// The same plan alone, if its raster is no catalogue.
Result<Plans> plan_of_each_date(const ImportPlan& plan) {
  if (!plan.target.from.empty()) return Plans{plan};
  const bool has_other_layers = takes_all_bands(plan.raster) || has_years(plan);
  const bool has_dates =
      !has_other_layers && (plan.folder + plan.target.name).find('*') != std::string::npos;
  const bool takes_items = has_dates || plan.raster.onto || !plan.like.empty() ||
                           !plan.asset.empty() || is_for_the_workers(plan);
  // The bands are looked up here in any case, and that shows whether the tiles are in zips.
  const bool may_have_zips =
      takes_all_bands(plan.raster) && is_for_the_workers(plan) && is_folder_url(plan.raster.path);
  TRY_ASSIGN(const auto maps,
             read_catalogue(plan.raster.path + (may_have_zips ? "*" : ""),
                            {plan.asset, takes_items, has_dates || !plan.asset.empty()}));
  Plans plans(std::max<size_t>(maps.size(), 1), plan);
  for (size_t i = 0; i < maps.size(); ++i) {
    plans[i].raster = plan.raster.with_tiles_of(maps[i]);
    if (may_have_zips && is_for_the_workers(plans[i])) return Plans{plan};
    if (!maps[i].legend.is_null() && !plan.job.request.contains("legend")) {
      plans[i].job.request["legend"] = maps[i].legend;
      TRY_ASSIGN(plans[i].job, job_of_import(plans[i].job.request));
    }
    if (has_dates || maps.size() > 1) {
      if (maps[i].date.empty() || has_other_layers) {
        return fail(Problem::bad_input,
                    "A * stands for one of a catalogue's dates, a band or a year; with no date, "
                    "leave it out, and with two of those, import one date at a time.");
      }
      TRY(put_in_name(maps[i].date, "The catalogue has a map for each of its dates", plans[i]));
    }
  }
  return plans;
}

Result<Plans> plan_of_each_map(const ImportPlan& asked) {
  TRY_ASSIGN(const Plans dates, as_bad_input(plan_of_each_date(asked)));
  const ImportPlan& plan = dates.front();
  if (!takes_all_bands(plan.raster) && !has_years(plan)) return dates;
  TRY_ASSIGN(const LocalLayers layers, as_bad_input(layers_in({plan.raster}, plan.job)));
  Plans plans(layers.names.size(), plan);
  for (size_t i = 0; i < plans.size(); ++i) {
    TRY(put_in_name(layers.names[i].name,
                    has_years(plan) ? "--years makes a map of each year"
                                    : "--band all makes a map of each band",
                    plans[i]));
    plans[i].raster = layers.rasters[i];
    plans[i].job = layers.job_of(i, plan.job);
  }
  return plans;
}

// `client` is null for an import into a folder.
Result<std::shared_ptr<const CellSource>> open_source_here(ImportPlan plan, ApiClient* client) {
  MapInfo like;
  if (client != nullptr && is_a_clusters_name(plan.like)) {
    TRY_ASSIGN(const Json map, client->ask({.path = "/v1/maps/" + plan.like}));
    TRY_ASSIGN(like, grid_of_map(*client, map));
  } else if (RasterArgument other{plan.like}; !plan.like.empty()) {
    if (!other.is_imported()) other = {plan.like, "1", "none"};  // Its cells do not matter.
    Job plain;
    TRY_ASSIGN(const auto map, as_bad_input(other.open(plain, {plan.folder})));
    like = map->info();
  }
  if (!plan.like.empty()) plan.raster.onto = {like.crs_wkt, 0, like.transform, like.shape};
  return open_to_import(plan.raster, plan.job);
}

Result<> about_its_map(const Plans& plans, size_t i, Result<> outcome) {
  if (outcome || plans.size() == 1) return outcome;
  return fail(about_layer(plans[i].folder + plans[i].target.name, std::move(outcome.error())));
}

// Burning a class before the reclass is the same as burning what that makes of it afterwards.
std::vector<OverlayChoice> overlays_in_new_codes(const ImportPlan& plan) {
  std::vector<OverlayChoice> overlays = overlays_of(plan.job);
  for (Overlay& each : overlays) {
    if (plan.target.from.empty()) each.burns = reclassed(plan.job.reclass, *each.burns);
  }
  return overlays;
}

Result<std::vector<OverlayChoice>> open_here(std::vector<OverlayChoice> choices) {
  TRY_ASSIGN(auto overlays, as_bad_input(open_overlays(std::move(choices))));
  for (const Overlay& each : overlays) print_warnings(warnings_for_any_role(each.cells->info()));
  return overlays;
}

GivenCorrections corrections_in(const ImportPlan& plan, std::vector<OverlayChoice> overlays) {
  GivenCorrections given{{},
                         plan.job.reclass,
                         plan.tile_nodata,
                         for_years_of(plan.job, std::move(overlays)),
                         plan.edits};
  if (plan.target.from.empty() || plan.raster.path.empty()) return given;
  given.tiles.push_back(plan.raster);
  for (const std::string& path : plan.further_tiles)
    given.tiles.emplace_back(plan.raster).path = path;
  return given;
}

// A year is made from the one before, which has the source's cells and the tiles already.
Result<> import_here(const ImportPlan& plan, const std::vector<OverlayChoice>& overlays,
                     const std::string& year_before) {
  const std::string& from = year_before.empty() ? plan.target.from : year_before;
  Job plain;
  TRY_ASSIGN(auto map, from.empty()
                           ? open_source_here(plan, nullptr)
                           : as_bad_input(RasterArgument{from}.open(plain, {plan.folder})));
  if (!from.empty() || !overlays.empty()) {
    OldMap known{map->info()};
    if (const PackedMap* imported = map->imported()) {
      known.classes = {imported->manifest().classes.begin(), imported->manifest().classes.end()};
    }
    GivenCorrections given = corrections_in(plan, overlays);
    if (!year_before.empty()) given.tiles.clear();
    TRY_ASSIGN(auto corrections, as_bad_input(open_corrections(given, known)));
    map = corrected(map, std::move(corrections));
  }
  TRY(import_to_folder(*map, plan.folder, plan.threads, plan.for_regions));
  return plan.with_tables ? build_local_tables(plan.folder, plan.threads) : Result<>();
}

Result<> import_to_folders(const Plans& plans) {
  const ImportPlan& last = plans.back();
  TRY_ASSIGN(auto overlays, open_here(overlays_in_new_codes(last)));
  for (Overlay& each : overlays) {
    if (plans.size() == 1 || each.cells->imported() != nullptr) continue;
    TRY_ASSIGN(each.cells, as_bad_input(copy_beside(last.folder, *each.cells, last.threads)));
  }
  for (size_t i = 0; i < plans.size(); ++i) {
    TRY(about_its_map(
        plans, i,
        import_here(plans[i], overlays, i > 0 && has_years(last) ? plans[i - 1].folder : "")));
  }
  return {};
}

Result<Json> source_for_workers(const ImportPlan& plan) {
  const RasterArgument& raster = plan.raster;
  Json source = {{"url", raster.path}};
  if (raster.band) {
    const auto number = parse_number<int>(*raster.band);
    if (!number) {
      return fail(Problem::bad_input,
                  "The workers take a band only by its number; give that, or add --upload.");
    }
    source["band"] = *number;
  }
  if (raster.nodata) source["nodata"] = *raster.nodata;
  if (raster.fill) source["fill"] = *raster.fill;
  if (raster.crs) source["crs"] = *raster.crs;
  if (raster.cell_size) source["cell_size"] = *raster.cell_size;
  if (!raster.tiles.empty()) source["tiles"] = raster.tiles;
  if (!raster.on_top.empty()) source["on_top"] = raster.on_top;
  if (raster.onto)
    source.update({{"to_crs", raster.onto->crs}, {"to_cell_size", raster.onto->cell_size}});
  if (!plan.like.empty()) source["like"] = plan.like;
  for (const char* name : {"reclass", "group", "legend"}) {
    if (plan.job.request.contains(name)) source[name] = plan.job.request[name];
  }
  return source;
}

// Imports into a cluster. The workers get all their jobs before any is waited for.
class ClusterImport {
 public:
  explicit ClusterImport(ApiClient& client) : client_(client) {}

  Result<> run(const Plans& plans) {
    for (const ImportPlan& plan : plans) TRY(name_to_take(client_, plan.target));
    std::vector<Json> jobs;
    Result<> outcome;
    for (size_t i = 0; i < plans.size() && outcome; ++i) {
      outcome = about_its_map(
          plans, i, begin(plans[i]).map([&](Json job) { jobs.push_back(std::move(job)); }));
    }
    passing_.reset();
    for (size_t i = 0; i < jobs.size(); ++i) {
      const auto done =
          jobs[i].is_null() ? Result<>() : see_through(client_, jobs[i], plans[i].target);
      if (outcome) outcome = about_its_map(plans, i, done);
    }
    return outcome;
  }

 private:
  // The job's status, or null if the map is there already.
  Result<Json> begin(const ImportPlan& plan) {
    const bool burns = needs_placing(plan.job.request);
    if (!plan.target.from.empty() && (!burns || !plan.raster.path.empty() || !plan.edits.empty())) {
      return upload_corrections(plan).map([] { return Json(); });
    }
    return burns ? burn_on_workers(plan) : read_source(plan);
  }

  Result<Json> read_source(const ImportPlan& plan) {
    if (is_for_the_workers(plan)) {
      TRY_ASSIGN(const Json source, source_for_workers(plan));
      return submit_to_workers(client_, source, plan.target);
    }
    TRY_ASSIGN(const auto source, open_source_here(plan, &client_));
    return import_by_upload(client_, *source, plan.target, plan.threads).map([] { return Json(); });
  }

  Result<> upload_corrections(const ImportPlan& plan) {
    TRY_ASSIGN(const Json old_map, client_.ask({.path = "/v1/maps/" + plan.target.from}));
    TRY_ASSIGN(const OldMap grid, grid_of_map(client_, old_map));
    TRY_ASSIGN(auto overlays, open_here(overlays_of(plan.job)));
    TRY_ASSIGN(const auto corrections,
               as_bad_input(open_corrections(corrections_in(plan, std::move(overlays)), grid)));
    MapTarget target = plan.target;
    target.from_version = old_map.value("version", "");
    return import_by_upload(client_, *corrections, target, plan.threads);
  }

  Result<std::string> passing_copy(ImportPlan plan) {
    plan.target = passing_->new_target();
    TRY_ASSIGN(const Json job, read_source(plan));
    if (!job.is_null()) TRY(see_through(client_, job, plan.target));
    return plan.target.name;
  }

  // Its name on the cluster, with any classes. Those are chosen here for a file, which may hold
  // more values than a map can.
  Result<std::string> on_the_cluster(const OverlayChoice& choice, const ImportPlan& plan) {
    if (is_a_clusters_name(choice.raster)) {
      TRY(client_.ask({.path = "/v1/maps/" + choice.raster}));
      return choice.raster + choice.classes;
    }
    ImportPlan copy{.raster = {.path = choice.raster}, .upload = plan.upload};
    TRY_ASSIGN(copy.raster, as_bad_input(copy.raster.as_listed()));
    if ((choice.counts_years || !choice.classes.empty()) && !copy.raster.fill)
      copy.raster.fill = "none";
    if (is_for_the_workers(copy))
      return passing_copy(copy).map([&](const std::string& name) { return name + choice.classes; });
    TRY_ASSIGN(const auto opened, open_here({choice}));
    const auto cells =
        with_reclass_applied(opened[0].cells, choice.counts_years ? Reclass() : opened[0].rule);
    const MapTarget target = passing_->new_target();
    TRY(import_by_upload(client_, *cells, target, plan.threads));
    return target.name;
  }

  Result<Json> burn_on_workers(const ImportPlan& plan) {
    if (burns_.is_null()) {
      for (const OverlayChoice& each : overlays_in_new_codes(plan)) {
        TRY_ASSIGN(const std::string raster, on_the_cluster(each, plan));
        (each.counts_years ? burns_["loss_year"] : burns_["burn"].emplace_back()) =
            each.text_with(raster);
      }
    }
    Json source = burns_;
    if (has_years(plan)) source["years"] = plan.job.request["years"];
    MapTarget target = plan.target;
    if (!target.from.empty()) {
      if (changes_classes(plan.job)) source["reclass"] = plan.job.request["reclass"];
      TRY_ASSIGN(const Json old_map, client_.ask({.path = "/v1/maps/" + target.from}));
      if (base_.empty()) base_ = old_map.value("version", "");
      target.from_version = base_;
    } else {
      if (base_.empty() || !has_years(plan)) {
        TRY_ASSIGN(base_, passing_copy(plan));
      }
      target.from = base_;
    }
    return submit_to_workers(client_, source, target);
  }

  ApiClient& client_;
  std::optional<PassingMaps> passing_{client_};
  Json burns_;  // As the workers take them.
  std::string
      base_;  // What all years are made from: a passing map's name, or the old map's version.
};

}  // namespace

Result<> import_maps(const ImportPlan& plan) {
  TRY(check_plan(plan));
  TRY_ASSIGN(const Plans plans, plan_of_each_map(plan));
  if (!plan.folder.empty()) return import_to_folders(plans);
  TRY_ASSIGN(const auto client, connect_to_cluster());
  return ClusterImport(*client).run(plans);
}

}  // namespace patchcensus
