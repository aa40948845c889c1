// patchcensus synth
#include "base/text.h"
#include "cli/import_to_cluster.h"
#include "cli/import_to_folder.h"
#include "cli/progress_bar.h"
#include "cli/raster_options.h"
#include "raster/publishing/publication.h"
#include "raster/tiles/write_tiles.h"
#include "raster/write_geotiff.h"
#include "synth/synth.h"

namespace patchcensus {
namespace {

struct SynthOptions {
  std::string path;
  std::string folder;
  std::string tiles_folder;
  std::pair<size_t, size_t> part{1, 1};
  std::string name;
  std::string size;
  std::vector<int32_t> only;
  SynthSpec spec;
  bool overwrite = false;
  bool for_regions = false;
  int threads = 1;
};

Result<Shape> parse_size(const std::string& text) {
  const auto sides = split(text, 'x');
  const auto cols = parse_number<int32_t>(sides.front());
  const auto rows = parse_number<int32_t>(sides.back());
  if (sides.size() == 2 && cols > 0 && rows > 0) return Shape{*cols, *rows};
  return fail(Problem::bad_input, "The size '{}' is malformed; write COLSxROWS, as in 4000x3000.",
              text);
}

Json request_for(const SynthSpec& spec) {
  const Json size = {spec.shape.cols, spec.shape.rows};
  Json synth = {{"preset", spec.preset}, {"size", size}, {"seed", spec.seed}};
  if (spec.year) synth["year"] = *spec.year;
  return {{"synth", synth}};
}

Result<std::vector<Rect>> part_of(const std::vector<Rect>& tiles, std::pair<size_t, size_t> part) {
  const auto [number, parts] = part;
  if (number < 1 || number > parts) {
    return fail(Problem::bad_input, "There is no part {} of {}; they count from 1.", number, parts);
  }
  std::vector<Rect> chosen;
  for (size_t i = 0; i < tiles.size(); ++i) {
    if (i % parts == number - 1) chosen.push_back(tiles[i]);
  }
  return chosen;
}

Result<> synthesize(SynthOptions options) {
  if (options.path.empty() + options.folder.empty() + options.tiles_folder.empty() +
          options.name.empty() !=
      3) {
    return fail(
        Problem::bad_input,
        "Say where the map goes: one of OUT.tif, --tiles FOLDER, --to FOLDER and --name NAME.");
  }
  TRY_ASSIGN(options.spec.shape, parse_size(options.size));
  if (const auto& only = options.only; !only.empty()) {
    options.spec.only = Rect{only[0], only[1], only[2], only[3]};
  }
  TRY_ASSIGN(const auto source, open_synthetic(options.spec));
  if (!options.name.empty()) {
    return import_by_workers(request_for(options.spec), {options.name, options.overwrite});
  }
  if (!options.folder.empty()) {
    return import_to_folder(*source, options.folder, options.threads, options.for_regions);
  }
  ProgressBar bar("Synthesizing", source->info().rect().cell_count());
  if (!options.tiles_folder.empty()) {
    TRY_ASSIGN(const auto tiles, part_of(synthetic_tiles(options.spec), options.part));
    return write_tiles(*source, tiles, options.tiles_folder, options.threads, bar.sink());
  }
  Publication publication(options.overwrite);
  TRY_ASSIGN(const StagedOutput* output, publication.add(options.path));
  TRY(as_bad_input(write_geotiff(*source, *output, output->path(), options.threads, bar.sink())));
  return publication.publish();
}

std::string presets_help() {
  std::string help = "One of these; the first is the default";
  for (const SynthPreset& preset : synth_presets()) {
    help += fmt::format("\n{}: {}", preset.name, preset.description);
  }
  return help;
}

}  // namespace

void add_synth_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("synth", "Make a synthetic map of any size");
  const auto options = std::make_shared<SynthOptions>();
  command.add_option("out", options->path, "The GeoTIFF to write")->type_name("OUT.tif");
  command
      .add_option("--tiles", options->tiles_folder, "Write a new folder of GeoTIFF tiles instead")
      ->type_name("FOLDER");
  command.add_option("--part", options->part, "Only every Nth of the tiles, from the Ith on")
      ->type_name("I/N")
      ->delimiter('/')
      ->needs("--tiles");
  command.add_option("--to", options->folder, "Write an imported map instead")->type_name("FOLDER");
  // As for `import`: districts and grids about 1.6 times as fast. Off because it triples the index;
  // turn it on for some 25 such jobs or more. See journal/cut-packs.md.
  command.add_flag("--for-regions", options->for_regions, for_regions_help)->needs("--to");
  command.add_option("--name", options->name, "Have a cluster's workers make it instead")
      ->type_name("NAME");
  command.add_option("--size", options->size, "In cells")->type_name("COLSxROWS")->required();
  command.add_option("--preset", options->spec.preset, presets_help())->type_name("NAME");
  command.add_option("--seed", options->spec.seed, "The same seed gives the same map")
      ->type_name("N");
  command
      .add_option("--year", options->spec.year,
                  "For the preset country: from 1985, the default, to 2100")
      ->type_name("YEAR");
  command.add_option("--only", options->only, "Leave no-data in all cells but these")
      ->type_name("COL,ROW,COLS,ROWS")
      ->delimiter(',')
      ->type_size(4)
      ->expected(1)
      ->allow_extra_args(false)
      ->excludes("--name");
  // Saves removing an old file first, which was not measured. Off so that a slip destroys nothing;
  // turn it on to replace one. See journal/bugs/outputs/a3-old-side-files.md.
  command.add_flag("--overwrite", options->overwrite,
                   "Replace the GeoTIFF or the named map if it exists");
  add_threads_option(command, options->threads);
  on_run(command, [options] { return synthesize(*options); });
}

}  // namespace patchcensus
