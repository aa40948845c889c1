// patchcensus patches, and patchcensus labels.
#include "census/result_text.h"
#include "cli/label_file.h"
#include "cli/patch_file.h"
#include "cli/remote.h"
#include "raster/patch_point_writer.h"

namespace patchcensus {
namespace {

struct Options {
  std::string id;
  std::string path;
  bool overwrite = false;
  bool wait = false;
};

Result<> await_job(ApiClient& client, const Options& options) {
  TRY_ASSIGN(Json status, client.ask({.path = job_path(options.id)}));
  if (options.wait) {
    TRY_ASSIGN(status, wait_for_job(client, status));
  }
  return check_done(status);
}

Result<> save_labels(ApiClient& client, const Options& options) {
  TRY(check_label_path(options.path, options.overwrite));
  TRY(await_job(client, options));
  TRY_ASSIGN(auto file, OutputFile::staged(options.path));
  TRY(client.fetch_labels(options.id, [&](std::string_view bytes) { return file.write(bytes); }));
  return finish_labels(file);
}

// The result says where its map lay, as that may have been replaced or deleted since.
Result<MapInfo> map_of_job(ApiClient& client, const std::string& id) {
  TRY_ASSIGN(const std::string text, client.fetch_result(id));
  TRY_ASSIGN(const ResultDocument result, parse_result(text));
  try {
    const Json& map = result.json.at("run").at("map");
    return MapInfo{.transform = map.at("transform").get<std::array<double, 6>>(),
                   .crs_wkt = map.at("crs").get<std::string>()};
  } catch (const Json::exception&) {
    return fail(Problem::not_found, "That job kept no patch table; submit it with --keep-patches.");
  }
}

Result<> save_points(ApiClient& client, const Options& options) {
  TRY_ASSIGN(const MapInfo map, map_of_job(client, options.id));
  TRY_ASSIGN(const auto writer, as_bad_input(PatchPointWriter::create(options.path, map)));
  TRY(client.fetch_patches(options.id,
                           [&](std::string_view csv) { return as_bad_input(writer->write(csv)); }));
  return as_bad_input(writer->finish());
}

Result<> save_patches(ApiClient& client, const Options& options) {
  TRY(await_job(client, options));
  if (options.path == "-") return client.fetch_patches(options.id, write_to_stdout);
  if (!is_stream(options.path)) TRY(check_not_overwriting(options.path, options.overwrite));
  if (!takes_csv(options.path)) return save_points(client, options);
  TRY_ASSIGN(auto file, OutputFile::staged_or_stream(options.path));
  TRY(client.fetch_patches(options.id, [&](std::string_view csv) { return file.write(csv); }));
  return file.finish();
}

void add_download(CLI::App& command, const char* job_help, const char* file_help,
                  Result<> (*save)(ApiClient&, const Options&)) {
  const auto options = std::make_shared<Options>();
  command.add_option("id", options->id, job_help)->required();
  command.add_option("file", options->path, file_help)->required();
  command.add_flag("--overwrite", options->overwrite, "Replace that file if it exists");
  command.add_flag("--wait", options->wait, "First wait for the job to end");
  on_run_remote(command, [options, save](ApiClient& client) { return save(client, *options); });
}

}  // namespace

void add_download_commands(CLI::App& app) {
  add_download(*app.add_subcommand("patches", "Download a job's table of every patch"),
               "A job submitted with --keep-patches",
               "A .csv file, or points as .gpkg, .fgb, .shp and so on; or - for stdout",
               save_patches);
  add_download(*app.add_subcommand("labels", "Download a job's labelled map"),
               "A job submitted with --keep-labels", "A .tif file, which appears only when whole",
               save_labels);
}

}  // namespace patchcensus
