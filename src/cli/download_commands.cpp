// patchcensus patches, and patchcensus labels.
#include "api/remote_table.h"
#include "cli/keep_freed_memory.h"
#include "cli/label_file.h"
#include "cli/patch_file.h"
#include "cli/remote.h"
#include "raster/table_metadata.h"
#include "raster/vector/patch_point_writer.h"
#include "table/csv_rows.h"
#include "table/row_group.h"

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
Result<> save_points(const RemoteTable& table, const std::string& path) {
  const TableSchema& schema = table.footer().schema;
  TRY_ASSIGN(const MapInfo map, map_of_table(table.footer().metadata));
  TRY_ASSIGN(const auto writer, as_bad_input(PatchPointWriter::create(path, map, schema)));
  const auto write = [&](const TableBatch& batch) { return as_bad_input(writer->write(batch)); };
  TRY(table.download({.take = [&](const RowGroupInfo& group, std::string_view bytes) {
    return read_row_group(schema, group, bytes, write);
  }}));
  return as_bad_input(writer->finish());
}

Result<> save_patches(ApiClient& client, const Options& options) {
  keep_freed_memory();
  TRY(await_job(client, options));
  const bool to_stdout = options.path == "-";
  if (!to_stdout && !is_stream(options.path)) {
    TRY(check_not_overwriting(options.path, options.overwrite));
  }
  TRY_ASSIGN(const RemoteTable table, RemoteTable::open(client, options.id));
  if (to_stdout) return copy_as_csv(table, write_to_stdout);
  const TableFormat format = table_format_of(options.path);
  if (format == TableFormat::points) return save_points(table, options.path);
  TRY_ASSIGN(auto file, OutputFile::staged_or_stream(options.path));
  const auto write = [&](std::string_view bytes) { return file.write(bytes); };
  TRY(format == TableFormat::csv ? copy_as_csv(table, write) : copy_parquet(table, write));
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
  add_download(
      *app.add_subcommand("patches", "Download a job's table of every patch"),
      "A job submitted with --keep-patches",
      "A .parquet or .csv file, points as .gpkg, .fgb, .shp and so on, or - for CSV on stdout",
      save_patches);
  add_download(*app.add_subcommand("labels", "Download a job's labelled map"),
               "A job submitted with --keep-labels", "A .tif file, which appears only when whole",
               save_labels);
}

}  // namespace patchcensus
