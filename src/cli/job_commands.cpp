// patchcensus query, submit, status, result, cancel and jobs.
#include "analyses/inline_patches.h"
#include "base/printable.h"
#include "census/region_job.h"
#include "cli/given_changes.h"
#include "cli/job_options.h"
#include "cli/output_files.h"
#include "cli/print_result.h"
#include "cli/remote.h"
#include "net/url.h"
#include "regions/geojson.h"

namespace patchcensus {
namespace {

struct Options {
  std::string id;
  std::string format;
  // --wait saves polling. It is off so that the command returns at once; turn it on in a script
  // that needs the job's end. Its gain was not measured, and no journal entry covers it.
  bool wait = false;

  std::vector<std::string> map_names;
  JobOptions job;
  bool overwrite = false;
  bool explain = false;
  std::string idempotency_key;

  std::string user;
  size_t limit = 100;
};

Result<> print_statuses(const Json& document, const Json& statuses, const std::string& format) {
  std::vector<TableRow> rows{{"id", "state", "kind", "raster", "user", "submitted", "detail"}};
  for (const Json& status : statuses) {
    rows.push_back({status.at("id"), status.at("state"), status.at("kind"), status.at("raster"),
                    status.at("user"), status.at("submitted"), describe_state(status)});
  }
  return print_list(document, rows, "lllllll", format);
}

Result<> print_status(const Json& status, const std::string& format) {
  return print_statuses(status, Json::array({status}), format);
}

Result<Json> status_of(ApiClient& client, const Options& options) {
  if (options.wait) client.persist_for(wait_through_outage);
  TRY_ASSIGN(const Json status, client.ask({.path = job_path(options.id)}));
  return options.wait ? wait_for_job(client, status) : status;
}

Result<ResultDocument> result_of(ApiClient& client, const Json& status) {
  TRY(check_done(status));
  const bool may_be_large = status.at("request").contains("region_field") ||
                            status.at("request").contains("grid") || status.contains("layers");
  const std::string id = status.at("id");
  TRY_ASSIGN(const std::string text,
             may_be_large ? client.fetch_result(id)
                          : client.ask_for_text({.path = job_path(id) + "/result",
                                                 .persistence = std::chrono::minutes(1)}));
  return parse_result(text);
}

Json request_of(const Options& options, const Job& job) {
  const auto& names = options.map_names;
  Json request = {{"raster", names.size() == 1 ? Json(names.front()) : Json(names)}};
  request.update(job.request);
  return request;
}

// What `submit` and `query` read on this machine before they ask.
struct Prepared {
  Job job;
  GivenRegions given;
  std::string geojson;  // As body_of_job takes it.
};

Result<Prepared> prepare(const Options& options) {
  Prepared prepared;
  auto& [job, given, geojson] = prepared;
  TRY_ASSIGN(job, options.job.job());
  TRY(options.job.check_outputs(job));
  const auto& names = options.map_names;
  if (names.size() > analysis_of(job).maps.size() || names.front().find('*') != std::string::npos) {
    TRY(options.job.regions.check_no_output());
  }
  TRY_ASSIGN(geojson, as_bad_input(take_shapes_to_send(job, options.job.output_paths())));
  if (!options.job.regions.has_file()) return prepared;
  TRY_ASSIGN(given, as_bad_input(options.job.regions.load(job, {}, options.job.output_paths())));
  print_warnings(given.layer.warnings);
  geojson += R"("regions":)";
  geojson.append(to_geojson(given.layer, job.region_field, Geometries::wkb)).append(",");
  return prepared;
}

// `package` is what RegionOptions::stage gave.
Result<> deliver(const ResultDocument& result, const Options& options, Prepared& prepared,
                 Publication& publication, const StagedOutput* package) {
  if (package && prepared.job.grid) {
    // From the result alone, since the map's name may stand for another map by now.
    const Json& run = result.json.at("run");
    prepared.given.layer.regions =
        squares_on_the_map(square_grid_in(run), run.at("map").at("transform"));
  }
  if (package) TRY(options.job.regions.save(*package, std::move(prepared.given), result));
  TRY(publication.publish());
  return print_after_outputs(result, options.format, options.job.output_paths());
}

// The node refuses any other output.
Result<std::optional<OutputFile>> stage_patches(const JobOptions& job, Publication& publication) {
  const auto path = job.files().find(patches_output);
  if (path == job.files().end()) return std::nullopt;
  if (table_format_of(path->second) != TableFormat::csv) {
    return fail(Problem::bad_input,
                "A query gives its patches as CSV; end the name with .csv, or submit it as a job.");
  }
  return OutputFile::staged_or_stream(path->second, publication);
}

void print_explanation(const Json& run) {
  std::fflush(stdout);
  std::string text = fmt::format("The query {} took {:.3f} s.\n", run.value("query_id", ""),
                                 run.value("seconds", 0.0));
  for (size_t map = 0; const Json& route : run.value("routes", Json::array())) {
    text += printable(fmt::format("{}: {}", run.at("maps").at(map++).value("name", ""),
                                  route.get<std::string>())) +
            '\n';
  }
  text += "  start seconds  step\n";
  for (const Json& step : run.value("timeline", Json::array())) {
    std::string line = fmt::format("{:7.3f} {:7.3f}  {}", step.value("start", 0.0),
                                   step.value("seconds", 0.0), step.value("step", ""));
    if (step.contains("node")) line += " on " + step.value("node", "");
    for (const char* count : {"reads", "bytes", "repeats"}) {
      if (step.contains(count)) line += fmt::format(", {} {}", step[count].dump(), count);
    }
    text += printable(line) + '\n';
  }
  fmt::print(stderr, "{}", text);
}

// It goes to a node that has just answered, which then gets all the time that a query may take.
Result<> query(ApiClient& client, const Options& options) {
  constexpr std::chrono::seconds longest_query(61);
  TRY_ASSIGN(Prepared prepared, prepare(options));
  Publication publication(options.overwrite);
  TRY_ASSIGN(const StagedOutput* package, options.job.regions.stage(publication));
  TRY_ASSIGN(auto patches, stage_patches(options.job, publication));
  Json request = request_of(options, prepared.job);
  if (options.explain) request["explain"] = true;
  const std::string body = body_of_job(request, prepared.geojson);
  if (client.server_count() > 1) TRY(client.ask_for_text({.path = "/healthz"}));
  TRY_ASSIGN(const std::string text,
             client.ask_for_text(
                 {.method = "POST", .path = "/v1/query", .body = body, .takes = longest_query}));
  TRY_ASSIGN(ResultDocument result, parse_result(text));
  if (patches) {
    TRY(patches->write(result.json.at(inline_patches_key).get_ref<const std::string&>()));
    TRY(patches->close());
    result.json.erase(inline_patches_key);
  }
  TRY(deliver(result, options, prepared, publication, package));
  if (options.explain && options.format != "json") print_explanation(result.json.at("run"));
  return {};
}

Result<> submit(ApiClient& client, const Options& options) {
  TRY_ASSIGN(Prepared prepared, prepare(options));
  const Job& job = prepared.job;
  Publication publication(options.overwrite);
  TRY_ASSIGN(const StagedOutput* package, options.job.regions.stage(publication));
  TRY_ASSIGN(Json status, submit_job(client, "/v1/jobs", request_of(options, job),
                                     options.idempotency_key, prepared.geojson));
  const std::string id = status.at("id");
  if (!options.wait) {
    return options.format == "json" ? print_status(status, "json") : print_to_stdout(id + '\n');
  }
  client.persist_for(wait_through_outage);
  TRY_ASSIGN(status, wait_for_job(client, status));
  TRY_ASSIGN(const ResultDocument result, result_of(client, status));
  TRY(deliver(result, options, prepared, publication, package));
  for (const auto& [name, kind] : outputs_asked_for(job)) {
    fmt::print(stderr, "For its {}: patchcensus download {} {} FILE.{}\n", name_of(kind), id, name,
               kind == OutputKind::table ? "parquet" : "tif");
  }
  return {};
}

Result<> show_status(ApiClient& client, const Options& options) {
  TRY_ASSIGN(const Json status, status_of(client, options));
  TRY(print_status(status, options.format));
  return options.wait ? check_done(status) : Result<>();
}

Result<> show_result(ApiClient& client, const Options& options) {
  TRY_ASSIGN(const Json status, status_of(client, options));
  TRY_ASSIGN(const ResultDocument result, result_of(client, status));
  const bool has_metrics = status.at("kind") != "import" && status.at("kind") != "index";
  return print_result(result, has_metrics ? options.format : "json");
}

Result<> cancel(ApiClient& client, const Options& options) {
  TRY_ASSIGN(const Json status,
             client.ask({.method = "POST", .path = job_path(options.id) + "/cancel"}));
  return print_status(status, options.format);
}

Result<> list_jobs(ApiClient& client, const Options& options) {
  Json jobs = Json::array();
  std::string next;
  do {
    const std::string path =
        fmt::format("/v1/jobs?limit={}&user={}&after={}", options.limit - jobs.size(),
                    percent_encode(options.user), percent_encode(next));
    TRY_ASSIGN(const Json page, client.ask({.path = path}));
    for (const Json& job : page.at("jobs")) jobs.push_back(job);
    next = page.value("next", "");
  } while (!next.empty() && jobs.size() < options.limit);
  if (!next.empty()) fmt::print(stderr, "There are older jobs too; raise --limit to see them.\n");
  return print_statuses({{"jobs", jobs}}, jobs, options.format);
}

std::shared_ptr<Options> add_census_options(CLI::App& command, bool keeps_outputs) {
  auto options = std::make_shared<Options>();
  command
      .add_option("name", options->map_names,
                  "Maps that `maps` lists, or a pattern such as 'brazil_*'")
      ->required();
  options->job.keeps_outputs = keeps_outputs;
  options->job.add_to(command, /*on_a_cluster=*/true);
  // Saves removing an old file first, which was not measured. Off so that a slip destroys nothing;
  // turn it on to replace one. See journal/bugs/outputs/a3-old-side-files.md.
  command.add_flag("--overwrite", options->overwrite, "Replace an output file if it exists");
  add_format_option(command, options->format);
  return options;
}

void add_query(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("query", "Ask a cluster for a census, and store nothing");
  const auto options = add_census_options(command, /*keeps_outputs=*/false);
  for (const Option& option : census_options()) {
    if (option.output == OutputKind::none || option.name == patches_output) continue;
    command.get_option(flag_named(option.name))->group("");
  }
  // It gains no time, and is off because it lengthens the answer. Turn it on to learn why a query
  // is slow. See journal/slow-queries.md.
  command.add_flag("--explain", options->explain,
                   "Also say how each map was answered, and where the time went");
  on_run_remote(command, [options](ApiClient& client) { return query(client, *options); });
}

void add_submit(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("submit", "Take a census on a cluster, as a durable job");
  const auto options = add_census_options(command, /*keeps_outputs=*/true);
  command.get_option("--regions-out")
      ->needs(
          command.add_flag("--wait", options->wait, "Print the result instead of the job's id"));
  command
      .add_option("--idempotency-key", options->idempotency_key,
                  "Submitting again with the same key gives the same job")
      ->type_name("KEY");
  on_run_remote(command, [options](ApiClient& client) { return submit(client, *options); });
}

void add_about_one_job(CLI::App& command, Result<> (*action)(ApiClient&, const Options&)) {
  const auto options = std::make_shared<Options>();
  command.add_option("id", options->id, "What `submit` printed")->required();
  if (action != cancel) command.add_flag("--wait", options->wait, "First wait for the job to end");
  (action == show_result ? add_format_option : add_list_format_option)(command, options->format);
  on_run_remote(command, [options, action](ApiClient& client) { return action(client, *options); });
}

void add_jobs(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("jobs", "List your jobs, or as an admin everybody's");
  const auto options = std::make_shared<Options>();
  command.add_option("--user", options->user, "Only this user's")->type_name("NAME");
  command.add_option("--limit", options->limit, "How many of the newest; by default 100")
      ->type_name("N")
      ->check(CLI::PositiveNumber.description(""));
  add_list_format_option(command, options->format);
  on_run_remote(command, [options](ApiClient& client) { return list_jobs(client, *options); });
}

}  // namespace

void add_job_commands(CLI::App& app) {
  add_query(app);
  add_submit(app);
  add_about_one_job(*app.add_subcommand("status", "Show how a job stands"), show_status);
  add_about_one_job(*app.add_subcommand("result", "Print a job's result"), show_result);
  add_about_one_job(*app.add_subcommand("cancel", "End a pending job as failed"), cancel);
  add_jobs(app);
}

}  // namespace patchcensus
