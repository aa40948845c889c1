// patchcensus download, and its short forms patches and labels.
#include "cli/keep_freed_memory.h"
#include "cli/output_files.h"
#include "cli/remote.h"
#include "client/remote_table.h"
#include "raster/table_metadata.h"
#include "raster/vector/layer_writer.h"
#include "table/csv_rows.h"
#include "table/row_group.h"

namespace patchcensus {
namespace {

struct Options {
  std::string id;
  std::string output;
  std::string path;
  bool overwrite = false;
  bool wait = false;
};

Result<> await_job(ApiClient& client, const Options& options, Json status) {
  if (options.wait) {
    TRY_ASSIGN(status, wait_for_job(client, status));
  }
  return check_done(status);
}

Result<> save_raster(ApiClient& client, const Options& options, const StagedOutput& output,
                     Publication& publication) {
  TRY_ASSIGN(auto file, OutputFile::staged(output));
  TRY(client.fetch_output(options.id, options.output,
                          [&](std::string_view bytes) { return file.write(bytes); }));
  std::string style;
  TRY(client.fetch_output(options.id, options.output + style_suffix, [&](std::string_view bytes) {
    style += bytes;
    return Result<>();
  }));
  publication.add_style(options.path, style);
  return file.close();
}

using ByteSink = std::function<Result<>(std::string_view)>;

Result<> copy_parquet(const RemoteTable& table, const ByteSink& write) {
  TRY(write(parquet_magic));
  // Unconverted rows are small, so each request can be for more of them.
  TRY(table.download(
      {.rows_per_request = 4 * usual_row_group_rows,
       .take = [&](const RowGroupInfo&, std::string_view bytes) { return write(bytes); }}));
  return write(table.encoded_footer());
}

Result<> copy_as_csv(const RemoteTable& table, const ByteSink& write) {
  const TableSchema& schema = table.footer().schema;
  TRY(write(csv_header(schema)));
  return table.download(
      {.convert = std::bind_front(row_group_as_csv, schema),
       .take = [&](const RowGroupInfo&, std::string_view csv) { return write(csv); }});
}

// The table says where its map lay, as the map may have been replaced or deleted since.
Result<> save_layer(const RemoteTable& table, const StagedOutput& output) {
  const TableSchema& schema = table.footer().schema;
  TRY_ASSIGN(const MapInfo map, map_of_table(table.footer().metadata));
  TRY_ASSIGN(const auto writer, as_bad_input(LayerWriter::create(output, map, schema)));
  const auto write = [&](const TableBatch& batch) { return as_bad_input(writer->write(batch)); };
  TRY(table.download({.take = [&](const RowGroupInfo& group, std::string_view bytes) {
    return read_row_group(schema, group, bytes, write);
  }}));
  return as_bad_input(writer->finish());
}

// `output` is null for a stream.
Result<> save_table(ApiClient& client, const Options& options, const StagedOutput* output) {
  keep_freed_memory();
  TRY_ASSIGN(const RemoteTable table, RemoteTable::open(client, options.id, options.output));
  if (options.path == "-") return copy_as_csv(table, write_to_stdout);
  const TableFormat format = table_format_of(options.path);
  if (output && format == TableFormat::layer) return save_layer(table, *output);
  TRY_ASSIGN(auto file, output ? OutputFile::staged(*output) : OutputFile::stream(options.path));
  const auto write = [&](std::string_view bytes) { return file.write(bytes); };
  TRY(format == TableFormat::csv ? copy_as_csv(table, write) : copy_parquet(table, write));
  return file.close();
}

// If the job has no such output, the server says how to ask for it.
Result<> download(ApiClient& client, const Options& options) {
  if (options.wait) client.persist_for(wait_through_outage);
  TRY_ASSIGN(const Json status, client.ask({.path = job_path(options.id)}));
  const bool is_raster =
      status.value("outputs", Json::object()).value(options.output, "") == "raster";
  if (is_raster) TRY(check_raster_path(options.path));
  Publication publication(options.overwrite);
  const bool is_staged = is_raster || (options.path != "-" && !is_stream(options.path));
  TRY_ASSIGN(const StagedOutput* output, is_staged ? publication.add(options.path) : nullptr);
  TRY(await_job(client, options, status));
  TRY(is_raster ? save_raster(client, options, *output, publication)
                : save_table(client, options, output));
  return publication.publish();
}

void add_download(CLI::App& command, const std::string& output = "") {
  const auto options = std::make_shared<Options>(Options{.output = output});
  command.add_option("id", options->id, "A job that kept the output")->required();
  if (output.empty()) {
    command.add_option("output", options->output, "Its name, as in --keep-NAME")->required();
  }
  command
      .add_option("file", options->path,
                  "It appears only when whole. For a raster, .tif. For a table, .parquet,\n"
                  ".csv, a layer as .gpkg, .geojson, .shp and so on, or - for CSV on stdout")
      ->required();
  // Saves removing an old file first, which was not measured. Off so that a slip destroys nothing;
  // turn it on to replace one. See journal/bugs/outputs/a3-old-side-files.md.
  command.add_flag("--overwrite", options->overwrite, "Replace that file if it exists");
  // --wait saves polling. It is off so that the command returns at once; turn it on in a script
  // that needs the job's end. Its gain was not measured, and no journal entry covers it.
  command.add_flag("--wait", options->wait, "First wait for the job to end");
  on_run_remote(command, [options](ApiClient& client) { return download(client, *options); });
}

}  // namespace

void add_download_commands(CLI::App& app) {
  add_download(*app.add_subcommand("download", "Download a table or a raster that a job kept"));
  add_download(*app.add_subcommand("patches", "The same for the table of every patch"), "patches");
  add_download(*app.add_subcommand("labels", "The same for the labelled map"), "labels");
}

}  // namespace patchcensus
