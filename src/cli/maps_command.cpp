// patchcensus maps, and patchcensus maps delete.
#include "cli/remote.h"

namespace patchcensus {
namespace {

std::string kinds_of_indexes(const Json& map) {
  std::string kinds;
  for (const Json& index : map.value("indexes", Json::array()))
    kinds += (kinds.empty() ? "" : "+") + index.at("kind").get<std::string>();
  return kinds.empty() ? "none" : kinds;
}

Result<> list_maps(ApiClient& client, const std::string& format) {
  TRY_ASSIGN(const Json document, client.ask({.path = "/v1/maps?partial=true"}));
  std::vector<TableRow> rows{{"name", "cols", "rows", "bytes", "warm", "copies", "owner",
                              "imported", "version", "indexes"}};
  for (const Json& map : document.at("maps")) {
    rows.push_back({map.at("name"), map.at("size").at(0).dump(), map.at("size").at(1).dump(),
                    map.at("bytes").dump(), fmt::format("{:.0f}%", 100 * map.value("warm", 0.0)),
                    fmt::format("{:.1f}", map.value("copies", 0.0)), map.at("owner"),
                    map.at("imported"), map.at("version"), kinds_of_indexes(map)});
  }
  for (const Json& map : document.value("unconfirmed", Json::array())) {
    fmt::print(stderr,
               "The map {} is left out, as the store is too full to confirm it; delete and purge "
               "it or another.\n",
               map.value("name", ""));
  }
  return print_list(document, rows, "lrrrrrllll", format);
}

}  // namespace

void add_maps_command(CLI::App& app) {
  CLI::App& maps = *app.add_subcommand("maps", "List a cluster's maps, or delete one");
  const auto format = std::make_shared<std::string>();
  add_list_format_option(maps, *format);
  on_run_remote(maps, [&maps, format](ApiClient& client) {
    return maps.get_subcommands().empty() ? list_maps(client, *format) : Result<>();
  });

  CLI::App& remove =
      *maps.add_subcommand("delete", "Move a map to the trash; pending jobs keep it");
  const auto name = std::make_shared<std::string>();
  remove.add_option("name", *name, "One of yours, or as an admin any")->required();
  on_run_remote(remove, [name](ApiClient& client) { return delete_name(client, "maps", *name); });
}

}  // namespace patchcensus
