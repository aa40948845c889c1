// patchcensus run, and patchcensus verify.
#include <ctime>

#include "analyses/run_locally.h"
#include "census/absent_classes.h"
#include "census/region_job.h"
#include "cli/job_options.h"
#include "cli/keep_freed_memory.h"
#include "cli/label_file.h"
#include "cli/patch_file.h"
#include "cli/print_result.h"
#include "cli/progress_bar.h"
#include "cli/raster_options.h"
#include "cli/region_options.h"
#include "raster/vector/check_polygons.h"
#include "raster/vector/region_geometry.h"

namespace patchcensus {
namespace {

struct RunOptions {
  bool reference = false;
  RasterArgument raster;
  JobOptions job;
  RegionOptions regions;
  std::string format;
  std::optional<std::string> patches_path;
  std::optional<std::string> labels_path;
  bool overwrite = false;
  int threads = 1;
};

// Null if none was asked for.
Result<std::unique_ptr<PatchFile>> patch_file(const RunOptions& options, const MapInfo& map,
                                              const Job& job) {
  if (!options.patches_path) return nullptr;
  if (options.regions.has_output() &&
      are_one_file(*options.patches_path, options.regions.output_path())) {
    return fail(Problem::bad_input,
                "--patches and --regions-out each write a whole file; give them different names.");
  }
  TRY(check_not_overwriting(*options.patches_path, options.overwrite));
  return PatchFile::create(*options.patches_path, map, job.table_form(map));
}

// Null if none was asked for.
Result<std::unique_ptr<LabelFile>> label_file(const RunOptions& options, const MapInfo& map,
                                              const Job& job) {
  if (!options.labels_path) return nullptr;
  TRY(check_label_path(*options.labels_path, options.overwrite));
  return LabelFile::create(*options.labels_path, label_layout(job, map), map);
}

struct PlacedRegions {
  RegionLayer layer;            // As they were given.
  std::vector<Region> regions;  // In the map's coordinates.
  std::shared_ptr<const RegionSet> set;
};

Result<PlacedRegions> place_regions(const RunOptions& options, const MapInfo& map, const Job& job) {
  PlacedRegions placed;
  if (!job.has_regions()) return placed;
  TRY_ASSIGN(placed.layer, options.regions.load(job, map));
  if (!job.grid) TRY(check_polygons(placed.layer.regions));
  TRY_ASSIGN(placed.regions, job.grid ? placed.layer.regions : reproject(placed.layer, map));
  TRY_ASSIGN(RegionSet set, job.grid
                                ? grid_of(job, map)
                                : RegionSet::place(placed.regions, map, job.frame(map).bounds));
  TRY(check_regions(set, job, map));
  placed.set = std::make_shared<RegionSet>(std::move(set));
  return placed;
}

Result<ResultDocument> take_census(const RunOptions& options, const ClassWatcher& watcher,
                                   const Job& job) {
  const MapInfo& map = watcher.source().info();
  TRY_ASSIGN(PlacedRegions placed, place_regions(options, map, job));
  TRY_ASSIGN(const auto labels, label_file(options, map, job));
  TRY_ASSIGN(const auto patches, patch_file(options, map, job));
  Inputs inputs{job, borrowed(watcher.source()), placed.set, [&] { return watcher.absent(); }};
  if (labels)
    inputs.sinks.fragments = [&](const LabelFragment& fragment) { return labels->write(fragment); };
  if (patches) {
    inputs.sinks.patches = [&](auto& region, auto some) { return patches->write(some, region); };
    inputs.sinks.batches = [&](auto& region, auto& some) { return patches->write(some, region); };
  }
  std::optional<ProgressBar> bar;
  const PassListener show = [&](const char* activity, uint64_t cells) {
    return bar.emplace(activity, cells).sink();
  };
  TRY_ASSIGN(auto result, options.reference ? verify_locally(inputs, placed.regions, show)
                                            : run_locally(inputs, options.threads, show));
  TRY(watcher.source().check_unchanged());  // Before any output file appears.
  if (patches) TRY(patches->finish());
  if (labels) TRY(labels->finish());
  if (placed.set) TRY(options.regions.save(std::move(placed.layer), map, result));
  return result;
}

Result<> run(const RunOptions& options) {
  keep_freed_memory();
  const auto started = std::chrono::steady_clock::now();
  const std::clock_t cpu_started = std::clock();
  TRY_ASSIGN(Job job, options.job.job(options.labels_path.has_value()));
  TRY(options.regions.amend(job, options.overwrite));
  TRY_ASSIGN(const auto source, options.raster.open());
  TRY(check_job(job, source->info()));
  const ClassWatcher watcher(*source, job);
  TRY_ASSIGN(ResultDocument result, take_census(options, watcher, job));

  Json& run = result.json["run"];
  run["seconds"] =
      std::chrono::duration<double>(std::chrono::steady_clock::now() - started).count();
  run["core_seconds"] = static_cast<double>(std::clock() - cpu_started) / CLOCKS_PER_SEC;
  run["threads"] = options.reference ? 1 : options.threads;
  return print_result(result, options.format);
}

void add_command(CLI::App& command, bool reference) {
  const auto options = std::make_shared<RunOptions>();
  options->reference = reference;
  options->raster.add_to(command);
  options->job.add_to(command);
  options->regions.add_to(command, /*on_a_cluster=*/false);
  add_format_option(command, options->format);
  command
      .add_option("--patches", options->patches_path,
                  "Write every patch: .parquet, .csv, or points as .gpkg, .fgb, .shp and so on")
      ->type_name("FILE");
  command
      .add_option("--labels", options->labels_path,
                  "Write a GeoTIFF in which each cell holds its patch's id")
      ->type_name("FILE");
  command.add_flag("--overwrite", options->overwrite, "Replace those files if they exist");
  add_threads_option(command, options->threads);
  on_run(command, [options] { return as_bad_input(run(*options)); });
}

}  // namespace

void add_run_commands(CLI::App& app) {
  add_command(*app.add_subcommand("run", "Take a census on this machine"), false);
  add_command(*app.add_subcommand("verify", "The same census from a slow, plain labeler"), true);
}

}  // namespace patchcensus
