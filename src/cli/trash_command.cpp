// patchcensus trash, and patchcensus trash restore|purge.
#include "cli/remote.h"
#include "net/url.h"

namespace patchcensus {
namespace {

constexpr double seconds_in_an_hour = 3600;

Result<> show_trash(ApiClient& client, const std::string& format) {
  TRY_ASSIGN(const Json document, client.ask({.path = "/v1/trash"}));
  std::vector<TableRow> rows{{"id", "kind", "name", "owner", "bytes", "deleted", "hours_left"}};
  for (const Json& item : document.at("trash")) {
    const double hours_left = item.at("seconds_left").get<double>() / seconds_in_an_hour;
    rows.push_back({item.at("id"), item.at("kind"), item.at("name"), item.at("owner"),
                    item.at("bytes").dump(), item.at("deleted"),
                    fmt::format("{:.1f}", hours_left)});
  }
  for (const Json& item : document.value("incomplete", Json::array())) {
    fmt::print(stderr,
               "{} ({}) lacked objects when the ledger was restored. Put back what `patchcensus "
               "store check` names and restore it, or purge it.\n",
               item.value("id", ""), item.value("name", ""));
  }
  return print_list(document, rows, "llllrlr", format);
}

}  // namespace

void add_trash_command(CLI::App& app) {
  CLI::App& trash = *app.add_subcommand("trash", "List what was deleted, or bring it back");
  const auto format = std::make_shared<std::string>();
  add_list_format_option(trash, *format);
  on_run_remote(trash, [&trash, format](ApiClient& client) {
    return trash.get_subcommands().empty() ? show_trash(client, *format) : Result<>();
  });

  const auto id = std::make_shared<std::string>();
  const auto name = std::make_shared<std::string>();
  CLI::App& restore = *trash.add_subcommand("restore", "Bring back a map, regions or a result");
  restore.add_option("id", *id, "From the list, or a job whose result has expired")->required();
  restore.add_option("--name", *name, "For a map or regions, if not the old name");
  on_run_remote(restore, [id, name](ApiClient& client) -> Result<> {
    TRY_ASSIGN(SeenName seen, look_up(client, "trash", *id));
    seen.free_since = seen.of_list;
    TRY(ask_once(client,
                 {.method = "POST",
                  .path = fmt::format("/v1/trash/{}/restore?name={}&{}", percent_encode(*id),
                                      percent_encode(*name), seen.as_query())}));
    return {};
  });

  CLI::App& purge = *trash.add_subcommand("purge", "Give up an item or a job's result for good");
  purge.add_option("id", *id, "From the list")->required();
  const auto is_job = std::make_shared<bool>();
  purge.add_flag("--job", *is_job, "Only a job's result and uploads, never the map that it made");
  on_run_remote(purge, [id, is_job](ApiClient& client) -> Result<> {
    TRY_ASSIGN(SeenName seen, look_up(client, "trash", *id));
    // A map has the id of its import.
    if (*is_job) seen = {.free_since = seen.of_list, .of_list = seen.of_list};
    // A job's result may be purged before it has gone to the trash.
    const auto has_a_result = [&] {
      const auto job = client.ask({.path = job_path(*id)});
      return job && job->value("state", "") == "done" && !job->value("expired", false);
    };
    return client.remove(fmt::format("/v1/trash/{}?{}", percent_encode(*id), seen.as_query()),
                         seen.revision != 0 || has_a_result());
  });
}

}  // namespace patchcensus
