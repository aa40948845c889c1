// patchcensus regions, regions add and regions delete.
#include "cli/given_changes.h"
#include "cli/remote.h"
#include "cli/uploading.h"
#include "client/upload_store.h"
#include "edits/shape_text.h"
#include "net/url.h"
#include "raster/vector/check_polygons.h"
#include "raster/vector/read_regions.h"
#include "raster/vector/read_shapes.h"
#include "raster/vector/region_geometry.h"
#include "regions/geojson.h"
#include "regions/paged_set.h"

namespace patchcensus {
namespace {

struct Options {
  std::string name;
  std::string path;
  std::string field = default_region_field;
  std::string layer;
  std::string use;
  std::string invalid;
  bool overwrite = false;
  bool is_private = false;
  std::string format;
};

Result<> print_sets(const Json& document, const Json& sets, const std::string& format) {
  std::vector<TableRow> rows{{"name", "features", "bytes", "owner", "stored", "private"}};
  for (const Json& set : sets) {
    rows.push_back({set.at("name"), set.at("features").dump(), set.at("bytes").dump(),
                    set.at("owner"), set.at("stored"), set.value("private", false) ? "yes" : "no"});
  }
  return print_list(document, rows, "lrrlll", format);
}

Result<> list_sets(ApiClient& client, const Options& options) {
  TRY_ASSIGN(const Json document, client.ask({.path = "/v1/regions"}));
  return print_sets(document, document.at("regions"), options.format);
}

Result<Json> send(ApiClient& client, const std::string& path, const std::string& body) {
  return ask_once(
      client, {.method = "PUT", .path = path, .body = body, .takes = time_to_take_in(body.size())});
}

Result<Json> send_in_pages(ApiClient& client, const std::string& path, const RegionLayer& layer,
                           const std::string& field) {
  std::string directory;
  const auto fill = [&](const std::string& id) -> Result<> {
    UploadStore store(client, id);
    TRY_ASSIGN(const PagedSet pages, write_pages(store, "", layer, field, Features::polygons));
    directory = encode(pages);
    return {};
  };
  return with_upload(client, fill, [&](const std::string& id) {
    return send(client, path + "&upload=" + id, directory);
  });
}

Result<Json> send_set(ApiClient& client, const Options& options) {
  constexpr size_t most_plain_vertices = 500'000;
  TRY_ASSIGN(const SeenName seen, look_up(client, "regions", options.name));
  const std::string path =
      fmt::format("/v1/regions/{}?overwrite={}&{}{}", percent_encode(options.name),
                  options.overwrite, seen.as_query(), options.is_private ? "&private=true" : "");
  if (const auto use = shape_use_named(options.use)) {
    TRY_ASSIGN(const Shapes shapes, shapes_from_file(options.path, *use));
    return send(client, path, to_geojson(shapes, *use));
  }
  TRY_ASSIGN(RegionLayer layer, read_regions(options.path, options.field, options.layer,
                                             Features::polygons, {}, nullptr, Flawed::kept));
  const bool is_large = layer.regions.size() > most_regions_without_pages ||
                        count_vertices(layer.regions) > most_plain_vertices;
  const Flawed flawed = options.invalid == "skip" ? Flawed::kept : Flawed::refused;
  TRY(is_large ? check_layer(layer, flawed) : check_polygons(layer.regions, {}, flawed));
  print_warnings(layer.warnings);
  TRY(load_gdal());
  layer.crs = code_of_crs(layer.crs).value_or(layer.crs);  // The page knows CRSs by their codes.
  return is_large ? send_in_pages(client, path, layer, options.field)
                  : send(client, path, to_geojson(layer, options.field));
}

Result<> add_set(ApiClient& client, const Options& options) {
  TRY_ASSIGN(const Json set, send_set(client, options));
  return print_sets(set, Json::array({set}), options.format);
}

}  // namespace

void add_regions_command(CLI::App& app) {
  CLI::App& sets = *app.add_subcommand("regions", "List a cluster's sets of regions, or add one");
  const auto options = std::make_shared<Options>();
  add_list_format_option(sets, options->format);
  on_run_remote(sets, [&sets, options](ApiClient& client) {
    return sets.get_subcommands().empty() ? list_sets(client, *options) : Result<>();
  });

  CLI::App& add = *sets.add_subcommand("add", "Keep polygons for `submit --region-set`");
  add.add_option("name", options->name, "What to call the set")->required();
  add.add_option("file", options->path, "In any OGR format and CRS")->required();
  add.add_option("--region-field", options->field, "The one field to keep; by default 'name'")
      ->type_name("NAME");
  add.add_option("--region-layer", options->layer, "If the file has several")->type_name("NAME");
  // Saves removing the name's holder first, which was not measured. Off so that a slip destroys
  // nothing; turn it on to replace it. See journal/conditional-names.md.
  add.add_flag("--overwrite", options->overwrite, "Replace a set of that name");
  // Off because most sets, such as towns, are there to be shared. See journal/portal-tokens.md.
  add.add_flag("--private", options->is_private, "Only you and admins see it, and the jobs on it");
  add.add_option("--invalid", options->invalid, "With skip, keep such regions for jobs to list")
      ->type_name("refuse|skip")
      ->check(CLI::IsMember({"refuse", "skip"}).description(""));
  add_shape_use_option(add, options->use);
  on_run_remote(add, [options](ApiClient& client) { return add_set(client, *options); });

  CLI::App& remove = *sets.add_subcommand("delete", "Free a name; jobs keep their regions");
  remove.add_option("name", options->name, "One of yours, or as an admin any")->required();
  on_run_remote(remove, [options](ApiClient& client) {
    return delete_name(client, "regions", options->name);
  });
}

}  // namespace patchcensus
