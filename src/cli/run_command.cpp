// patchcensus run, and patchcensus verify.
#include <malloc.h>
#include <ctime>

#include "census/absent_classes.h"
#include "census/region_job.h"
#include "census/run.h"
#include "census/run_regions.h"
#include "cli/job_options.h"
#include "cli/label_file.h"
#include "cli/patch_file.h"
#include "cli/print_result.h"
#include "cli/progress_bar.h"
#include "cli/raster_options.h"
#include "cli/region_options.h"
#include "paint/plain_painter.h"
#include "raster/check_polygons.h"
#include "raster/region_geometry.h"
#include "regions/region_warnings.h"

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

Result<Totals> count(const RunOptions& options, const CellSource& source, const Job& job) {
  TRY_ASSIGN(const auto file, patch_file(options, source.info(), job));
  ProgressBar bar("Labeling", job.frame(source.info()).bounds.cell_count());
  SurveyHooks hooks{.progress = bar.sink()};
  if (file) hooks.patches = [&](auto patches) { return file->write(patches, ""); };
  auto totals = options.reference ? run_reference(source, job, hooks)
                                  : run_census(source, job, options.threads, hooks);
  if (totals && file) TRY(file->finish());
  return totals;
}

Result<> paint(const RunOptions& options, const CellSource& source, const Job& job,
               LabelFile& file) {
  const LabelLayout layout = label_layout(job, source.info());
  ProgressBar bar("Painting", layout.bounds.cell_count());
  const PaintHooks hooks{[&](const LabelPiece& piece) { return file.write(piece); }, bar.sink()};
  TRY(options.reference
          ? paint_plainly(source, job, layout, hooks)
          : paint_region(source, job, layout, layout.bounds, {}, options.threads, hooks));
  return file.finish();
}

Result<ResultDocument> census_of_landscape(const RunOptions& options, const ClassWatcher& watcher,
                                           const Job& job) {
  const CellSource& source = watcher.source();
  std::unique_ptr<LabelFile> labels;
  if (const auto& path = options.labels_path) {
    TRY(check_label_path(*path, options.overwrite));
    TRY_ASSIGN(labels, LabelFile::create(*path, label_layout(job, source.info()), source.info()));
  }
  TRY_ASSIGN(const Totals totals, count(options, source, job));
  if (labels) TRY(paint(options, source, job, *labels));
  TRY_ASSIGN(const auto absent, watcher.absent());
  return ResultDocument{report(totals, job, source.info(), absent)};
}

Result<ResultDocument> census_of_regions(const RunOptions& options, const ClassWatcher& watcher,
                                         const Job& job) {
  const CellSource& source = watcher.source();
  const MapInfo& map = source.info();
  TRY_ASSIGN(RegionLayer layer, options.regions.load(job, map));
  if (!job.grid) TRY(check_polygons(layer.regions));
  TRY_ASSIGN(const auto regions, job.grid ? layer.regions : reproject(layer, map));
  TRY_ASSIGN(const RegionSet set,
             job.grid ? grid_of(job, map) : RegionSet::place(regions, map, job.frame(map).bounds));
  TRY(check_regions(set, job, map));
  TRY_ASSIGN(const auto file, patch_file(options, map, job));
  ProgressBar bar("Labeling", set.bounds().cell_count());
  RegionHooks hooks{.progress = bar.sink()};
  if (file)
    hooks.patches = [&](auto& region, auto patches) { return file->write(patches, region); };
  TRY_ASSIGN(auto result, options.reference
                              ? run_regions_by_reference(source, job, regions, hooks)
                              : run_regions(source, job, set, options.threads, hooks));
  if (file) TRY(file->finish());
  TRY(options.regions.save(std::move(layer), map, result));
  if (!job.grid) add_warnings(warnings_about(set), result.json);
  TRY_ASSIGN(const auto absent, watcher.absent());
  add_warnings(warnings_about_classes(job, absent, nullptr), result.json);
  return result;
}

Result<> run(const RunOptions& options) {
  // Threads that hand memory back after each tile only queue up in the kernel to get it again.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 256 << 20);
  // A heap that grows takes a lock which holds up the start of every other thread.
  mallopt(M_TOP_PAD, 16 << 20);
  const auto started = std::chrono::steady_clock::now();
  const std::clock_t cpu_started = std::clock();
  TRY_ASSIGN(Job job, options.job.job(options.labels_path.has_value()));
  TRY(options.regions.amend(job, options.overwrite));
  TRY_ASSIGN(const auto source, options.raster.open());
  TRY(check_job(job, source->info()));
  const ClassWatcher watcher(*source, job);
  TRY_ASSIGN(ResultDocument result,
             (job.has_regions() ? census_of_regions : census_of_landscape)(options, watcher, job));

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
                  "Write every patch: .csv, or points as .gpkg, .fgb, .shp and so on")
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
