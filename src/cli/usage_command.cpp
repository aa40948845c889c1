// patchcensus usage.
#include "cli/remote.h"
#include "net/url.h"

namespace patchcensus {
namespace {

struct Options {
  std::string since = "30d";
  std::string until = "0d";
  std::string format;
};

Result<> print_usage(ApiClient& client, const Options& options) {
  TRY_ASSIGN(const Json document, client.ask({.path = fmt::format("/v1/usage?since={}&until={}",
                                                                  percent_encode(options.since),
                                                                  percent_encode(options.until)),
                                              .takes = std::chrono::seconds(5)}));
  std::vector<TableRow> rows{
      {"user", "core_seconds", "queries", "jobs", "sent_bytes", "stored_bytes"}};
  for (const Json& user : document.at("users")) {
    TableRow row{user.at("user")};
    for (const std::string& column : std::span(rows.front()).subspan(1)) {
      row.push_back(with_commas(user.at(column), column == "core_seconds" ? 3 : 0));
    }
    rows.push_back(row);
  }
  fmt::print(stderr,
             "From {} to {}, in UTC. Counts take 10 s to show, and a crash may lose those of the "
             "last seconds.\n",
             document.value("since", ""), document.value("until", ""));
  return print_list(document, rows, "l", options.format);
}

}  // namespace

void add_usage_command(CLI::App& app) {
  CLI::App& usage = *app.add_subcommand("usage", "Show what you have used; as an admin, each user");
  const auto options = std::make_shared<Options>();
  usage.add_option("--since", options->since, "The first day, or how long ago; by default 30d")
      ->type_name("DATE|TIME");
  usage.add_option("--until", options->until, "The last day, likewise; by default today")
      ->type_name("DATE|TIME");
  add_list_format_option(usage, options->format);
  on_run_remote(usage, [options](ApiClient& client) { return print_usage(client, *options); });
}

}  // namespace patchcensus
