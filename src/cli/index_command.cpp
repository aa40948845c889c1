// patchcensus index.
#include "cli/job_options.h"
#include "cli/print_result.h"
#include "cli/remote.h"

namespace patchcensus {
namespace {

struct IndexOptions {
  std::vector<std::string> map_names;
  JobOptions legend;
  std::vector<std::string> region_sets;
  std::string region_field;
  // Saves polling, which was not measured. Off so that the command returns at once; turn it on in a
  // script that asks next. See journal/index-job.md.
  bool wait = false;
  std::string format;
};

Result<> print_built(const Json& report, const std::string& format) {
  std::vector<TableRow> rows{{"built", "maps", "bytes"}};
  for (const Json& index : report.at("built")) {
    const Json& maps = index.at("maps");
    const std::string first = maps.front();
    rows.push_back({index.at("kind"),
                    maps.size() == 1 ? first : first + " to " + maps.back().get<std::string>(),
                    index.at("bytes").dump()});
  }
  return print_list(report, rows, "llr", format);
}

Result<> index_maps(ApiClient& client, const IndexOptions& options) {
  TRY_ASSIGN(const Job job, options.legend.shared_options());
  Json request = {{"raster", options.map_names}};
  request.update(job.request);
  if (!options.region_sets.empty()) request["region_set"] = options.region_sets;
  if (!options.region_field.empty()) request["region_field"] = options.region_field;
  TRY_ASSIGN(Json status, submit_job(client, "/v1/indexes", request));
  const std::string id = status.at("id");
  if (!options.wait)
    return options.format == "json" ? print_list(status, {}, "", "json")
                                    : print_to_stdout(id + '\n');
  client.persist_for(wait_through_outage);
  TRY_ASSIGN(status, wait_for_job(client, status));
  TRY(check_done(status));
  TRY_ASSIGN(const Json report, client.ask({.path = job_path(id) + "/result"}));
  return print_built(report, options.format);
}

}  // namespace

void add_index_command(CLI::App& app) {
  static const Analysis declaring{.name = census_kind,
                                  .options = {census_option("reclass"), census_option("group")}};
  CLI::App& command =
      *app.add_subcommand("index", "Build the stored indexes that a cluster's maps lack");
  const auto options = std::make_shared<IndexOptions>();
  command
      .add_option("name", options->map_names,
                  "Maps of yours, or as an admin any, or a pattern such as 'brazil_*'")
      ->required();
  options->legend.add_to(command, /*on_a_cluster=*/true, &declaring);
  auto* sets = command
                   .add_option("--region-set", options->region_sets,
                               "A set that `regions` lists, whose large regions get tables")
                   ->type_name("NAME")
                   ->allow_extra_args(false);
  command.add_option("--region-field", options->region_field, "The field that names its regions")
      ->type_name("FIELD")
      ->needs(sets);
  command.add_flag("--wait", options->wait, "Print what was built instead of the job's id");
  add_list_format_option(command, options->format);
  on_run_remote(command, [options](ApiClient& client) { return index_maps(client, *options); });
}

}  // namespace patchcensus
