// patchcensus import

#include "analyses/import/import_job.h"
#include "cli/import_maps.h"
#include "cli/import_to_folder.h"
#include "cli/raster_to_import.h"

namespace patchcensus {

void add_import_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("import", "Store a map in the form that reads fastest");
  const auto options = std::make_shared<ImportPlan>();
  const auto source = std::make_shared<RasterToImport>();
  source->shared.options = import_options();
  source->add_to(command);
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
  const auto grid = std::make_shared<TargetGrid>();
  command
      .add_option("--to-cell-size", grid->cell_size,
                  "Resample by nearest neighbour to cells of this size, in the units of the CRS")
      ->type_name("N")
      ->check(CLI::Range(1e-12, 1e9).description(""))
      ->excludes("--from");
  command.add_option("--to-crs", grid->crs, "The CRS of those cells, such as EPSG:4326")
      ->type_name("CRS")
      ->needs("--to-cell-size");
  command.add_option("--like", options->like, "Resample by nearest neighbour onto this map's grid")
      ->type_name("MAP")
      ->excludes("--from", "--to-cell-size");
  command.add_option("--asset", options->asset, "Which asset of STAC items is the map")
      ->type_name("NAME");
  command.add_option("--to", options->folder, "A new folder, which `run` can then read")
      ->type_name("FOLDER");
  // Builds chips, which make districts and grids about 1.6 times as fast. Off because they triple
  // the index (0.092 to 0.29 bytes a cell) and are repaid only after some 25 jobs. Turn it on for a
  // map that will get that many jobs with small regions. See journal/cut-packs.md.
  command.add_flag("--for-regions", options->for_regions, for_regions_help)->needs("--to");
  // A census of 268 M cells then takes 2 core-ms in place of 19. Off because building them takes as
  // long as 300 such jobs; turn it on for a map that will get more. See journal/index-job.md.
  command
      .add_flag("--tables", options->with_tables,
                "With --to: tables, which answer the whole map under any legend at once")
      ->needs("--to");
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
  on_run(command, [options, source, grid]() -> Result<> {
    options->raster = source->raster;
    if (grid->cell_size > 0) options->raster.onto = *grid;
    TRY_ASSIGN(options->job, source->classes.shared_options());
    return import_maps(*options);
  });
}

}  // namespace patchcensus
