// patchcensus shapes. Python and R use it for the files that their own libraries cannot read.
#include "cli/command.h"
#include "cli/given_changes.h"
#include "cli/table.h"
#include "edits/shape_text.h"
#include "raster/vector/read_regions.h"
#include "raster/vector/read_shapes.h"
#include "regions/geojson.h"

namespace patchcensus {
namespace {

struct Options {
  std::string path;
  std::string field = default_region_field;
  std::string layer;
  std::string use;
  bool are_points = false;
};

Result<> print_shapes(const Options& options) {
  if (const auto use = shape_use_named(options.use)) {
    TRY_ASSIGN(const Shapes shapes, as_bad_input(shapes_from_file(options.path, *use)));
    return print_to_stdout(to_geojson(shapes, *use) + '\n');
  }
  TRY_ASSIGN(
      const RegionLayer layer,
      as_bad_input(read_regions(options.path, options.field, options.layer,
                                options.are_points ? Features::points : Features::polygons)));
  print_warnings(layer.warnings);
  return print_to_stdout(to_geojson(layer, options.field) + '\n');
}

}  // namespace

void add_shapes_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("shapes", "Print a file of regions or sites as GeoJSON for the API");
  const auto options = std::make_shared<Options>();
  command.add_option("file", options->path, "As --regions takes it")->type_name("FILE")->required();
  command.add_option("--region-field", options->field, "The one field to keep; by default 'name'")
      ->type_name("NAME");
  command.add_option("--region-layer", options->layer, "If the file has several")
      ->type_name("NAME");
  command.add_flag("--points", options->are_points, "The file holds points, not polygons");
  add_shape_use_option(command, options->use);
  on_run(command, [=] { return print_shapes(*options); });
}

}  // namespace patchcensus
