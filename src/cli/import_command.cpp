// patchcensus import

#include "base/text.h"
#include "census/legend_rules.h"
#include "cli/import_corrections.h"
#include "cli/import_to_cluster.h"
#include "cli/import_to_folder.h"
#include "cli/local_layers.h"
#include "cli/raster_to_import.h"
#include "cli/remote.h"
#include "control/names.h"
#include "edits/corrected_map.h"
#include "packed/packed_map.h"

namespace patchcensus {
namespace {

struct ImportOptions : RasterToImport {
  std::string folder;
  MapTarget target;
  std::vector<std::string> further_tiles;
  std::string edits;
  std::string tile_nodata;
  bool upload = false;
  bool for_regions = false;
  int threads = 1;
};

bool is_url(const std::string& path) {
  return std::ranges::any_of(std::array{"http://", "https://", "s3://", "file://"},
                             [&](const char* scheme) { return path.starts_with(scheme); });
}

Result<> import_url(const RasterArgument& raster, const MapTarget& target) {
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
  return import_by_workers(source, target);
}

Result<> import_corrected(const ImportOptions& options) {
  std::vector<RasterArgument> tiles;
  if (!options.raster.path.empty()) tiles.push_back(options.raster);
  for (const std::string& path : options.further_tiles)
    tiles.emplace_back(options.raster).path = path;
  TRY_ASSIGN(Job job, options.classes.shared_options());
  if (job.request.contains("group") || job.request.contains("legend")) {
    return fail(Problem::bad_input,
                "With --from, a map keeps its classes and their names; leave out the groups and "
                "the legend, and bring the tiles to its codes with --reclass.");
  }
  TRY(check_no_background(job, "An imported map"));
  const Reclass reclass = std::exchange(job.reclass, {});
  const RasterArgument& raster = options.raster;
  if (tiles.empty() && (!reclass.merged_into().empty() || raster.band || raster.nodata ||
                        raster.fill || raster.crs || raster.cell_size)) {
    return fail(
        Problem::bad_input,
        "With --from, --reclass, --band, --nodata and --fill apply only to tiles, as do --crs and "
        "--cell-size, and there is none; leave them out.");
  }
  if (options.target.name.empty()) {
    TRY_ASSIGN(const auto old_map,
               as_bad_input(RasterArgument{options.target.from}.open(job, {options.folder})));
    OldMap known{old_map->info()};
    if (const PackedMap* imported = old_map->imported()) {
      known.classes = {imported->manifest().classes.begin(), imported->manifest().classes.end()};
    }
    TRY_ASSIGN(auto corrections, as_bad_input(open_corrections(tiles, reclass, options.edits,
                                                               options.tile_nodata, known)));
    return import_to_folder(*corrected(old_map, std::move(corrections)), options.folder,
                            options.threads, options.for_regions);
  }
  TRY(check_name("map", options.target.from));
  TRY_ASSIGN(const auto client, connect_to_cluster());
  TRY_ASSIGN(const Json old_map, client->ask({.path = "/v1/maps/" + options.target.from}));
  TRY_ASSIGN(const OldMap grid, grid_of_map(*client, old_map));
  TRY_ASSIGN(const auto corrections, as_bad_input(open_corrections(tiles, reclass, options.edits,
                                                                   options.tile_nodata, grid)));
  MapTarget target = options.target;
  target.from_version = old_map.value("version", "");
  return import_by_upload(*client, *corrections, target, options.threads);
}

Result<> import_map(const ImportOptions& options) {
  const bool to_cluster = !options.target.name.empty();
  if (to_cluster != options.folder.empty()) {
    return fail(Problem::bad_input, "Say where the map goes: either --to FOLDER or --name NAME.");
  }
  if (!options.target.from.empty()) return import_corrected(options);
  if (options.raster.path.empty() || !options.further_tiles.empty()) {
    return fail(Problem::bad_input, "Name one raster to import, or a folder of tiles.");
  }
  if (to_cluster && is_url(options.raster.path) && !options.upload) {
    TRY_ASSIGN(const Job job, options.classes.shared_options());
    if (job.request.empty()) return import_url(options.raster, options.target);
    return fail(
        Problem::bad_input,
        "The workers import a URL as it is; to give it other classes or names, add --upload.");
  }
  TRY_ASSIGN(const auto source, options.open());
  if (!to_cluster)
    return import_to_folder(*source, options.folder, options.threads, options.for_regions);
  TRY_ASSIGN(const auto client, connect_to_cluster());
  return import_by_upload(*client, *source, options.target, options.threads);
}

// The name has a star, for which each band's own name stands. All names are checked first.
Result<> import_bands(ImportOptions& options) {
  std::string& target = options.folder.empty() ? options.target.name : options.folder;
  const std::string pattern = target;
  const size_t star = pattern.rfind('*');
  if (star == std::string::npos) {
    return fail(Problem::bad_input,
                "--band all makes a map of each band, so put a * where its name goes, as in "
                "--name 'cover_*'.");
  }
  TRY_ASSIGN(const LocalLayers bands, as_bad_input(layers_in({options.raster})));
  for (const LayerName& band : bands.names) {
    TRY(check_name("map", options.folder.empty() ? std::string(pattern).replace(star, 1, band.name)
                                                 : band.name));
  }
  for (size_t i = 0; i < bands.names.size(); ++i) {
    options.raster = bands.rasters[i];
    target = std::string(pattern).replace(star, 1, bands.names[i].name);
    TRY(import_map(options).map_error(
        [&](Error error) { return about_layer(target, std::move(error)); }));
  }
  return {};
}

}  // namespace

void add_import_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("import", "Store a map in the form that reads fastest");
  const auto options = std::make_shared<ImportOptions>();
  options->add_to(command);
  command.get_option("raster")->required(false);
  command.add_option("tiles", options->further_tiles, "With --from, more corrected tiles")
      ->type_name("RASTER");
  command
      .add_option("--from", options->target.from,
                  "An old map, of which the rasters and the edits replace some cells")
      ->type_name("NAME|FOLDER");
  command.add_option("--edits", options->edits, "Shapes with a class, as for a job")
      ->type_name("FILE")
      ->needs("--from");
  command
      .add_option("--tile-nodata", options->tile_nodata,
                  "Whether a tile's no-data keeps the old map's cells, or erases them")
      ->check(CLI::IsMember({"keep", "erase"}))
      ->needs("--from");
  command.add_option("--to", options->folder, "A new folder, which `run` can then read")
      ->type_name("FOLDER");
  // Builds chips, which make districts and grids about 1.6 times as fast. Off because they triple
  // the index (0.092 to 0.29 bytes a cell) and are repaid only after some 25 jobs. Turn it on for a
  // map that will get that many jobs with small regions. See journal/cut-packs.md.
  command.add_flag("--for-regions", options->for_regions, for_regions_help)->needs("--to");
  command.add_option("--name", options->target.name, "A name for it on the cluster")
      ->type_name("NAME");
  // Saves removing the name's holder first, which was not measured. Off so that a slip destroys
  // nothing; turn it on to replace it. See journal/conditional-names.md.
  command.add_flag("--overwrite", options->target.overwrite,
                   "Replace the cluster's map of that name");
  // Imports a URL that the workers cannot or may not read. Off because the whole map then passes
  // through this machine; turn it on for such a URL. It is not meant to gain time, and no gain was
  // measured. See journal/tile-sets.md.
  command.add_flag("--upload", options->upload, "Read a URL on this machine, not on the workers");
  add_threads_option(command, options->threads);
  on_run(command, [options] {
    return takes_all_bands(options->raster) ? import_bands(*options) : import_map(*options);
  });
}

}  // namespace patchcensus
