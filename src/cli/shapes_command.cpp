// patchcensus shapes. Python and R have it read their files of shapes.
#include <cstring>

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
  bool with_table = false;
};

const char* type_of(const RegionAttributes::Field& field) {
  if (field.subtype == OFSTBoolean) return "boolean";
  if (field.type == OFTInteger || field.type == OFTInteger64) return "integer";
  if (field.type == OFTDate) return "date";
  return field.type == OFTDateTime ? "time" : field.type == OFTReal ? "real" : "text";
}

// A row for each region. "named_by" is the place of a column, or null if the regions are numbered.
Json table_of(const RegionLayer& layer, RegionAttributes attributes, const std::string& field) {
  Json names = Json::array();
  std::vector<Json> columns(attributes.fields.size(), Json::array());
  for (const Region& region : layer.regions) {
    names.push_back(region.name);
    Json& values = attributes.values[region.name];
    for (size_t i = 0; i < columns.size(); ++i) columns[i].push_back(std::move(values[i]));
  }
  Json table{{"warnings", layer.warnings}, {"named_by", nullptr}, {"columns", Json::array()}};
  table["names"] = std::move(names);
  for (size_t i = 0; i < columns.size(); ++i) {
    const auto& own = attributes.fields[i];
    const bool is_alike =
        table["named_by"].is_null() && strcasecmp(own.name.c_str(), field.c_str()) == 0;
    const auto is_blank = [](const Json& value) { return value.is_null() || value == ""; };
    const bool is_unused =
        field == default_region_field && std::ranges::all_of(columns[i], is_blank);
    if ((own.name == field || is_alike) && !is_unused) table["named_by"] = i;
    table["columns"].push_back({{"name", own.name}, {"type", type_of(own)}});
    table["columns"].back()["values"] = std::move(columns[i]);
  }
  return table;
}

Result<> print_shapes(const Options& options) {
  if (const auto use = shape_use_named(options.use)) {
    TRY_ASSIGN(const Shapes shapes, as_bad_input(shapes_from_file(options.path, *use)));
    return print_to_stdout(to_geojson(shapes, *use) + '\n');
  }
  RegionAttributes attributes;
  TRY_ASSIGN(const RegionLayer layer,
             as_bad_input(read_regions(options.path, options.field, options.layer,
                                       options.are_points ? Features::points : Features::polygons,
                                       {}, options.with_table ? &attributes : nullptr,
                                       options.with_table ? Flawed::kept : Flawed::refused)));
  if (options.with_table) {
    const Json table = table_of(layer, std::move(attributes), options.field);
    TRY(print_to_stdout(table.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n'));
    return print_to_stdout(to_geojson(layer, options.field, Geometries::wkb) + '\n');
  }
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
  // For the clients: a line of JSON with the attributes, and then the shapes as a job takes them.
  command.add_flag("--with-table", options->with_table)->group("");
  add_shape_use_option(command, options->use);
  on_run(command, [=] { return print_shapes(*options); });
}

}  // namespace patchcensus
