// patchcensus open
#include <unistd.h>
#include <cctype>

#include "cli/import_to_cluster.h"
#include "cli/raster_to_import.h"
#include "cli/table.h"
#include "node/local_cluster.h"
#include "node/process.h"
#include "node/temporary_cluster.h"
#include "store/files.h"

namespace patchcensus {
namespace {

namespace fs = std::filesystem;

struct OpenOptions : RasterToImport {
  int threads = 1;
  std::vector<std::string> settings;
  bool no_browser = false;
};

// The file's own name, as far as a cluster allows it.
std::string map_name_of(std::string path) {
  constexpr size_t longest = 100;
  path = path.substr(0, path.find('?'));
  std::string name = fs::path(path.substr(0, path.find_last_not_of('/') + 1)).stem();
  for (char& letter : name) {
    if (std::isalnum(static_cast<unsigned char>(letter)) == 0 && letter != '-') letter = '_';
  }
  name.erase(0, name.find_first_not_of("_-"));
  return name.empty() ? "map" : name.substr(0, longest);
}

LocalChoices choices_for(const OpenOptions& options) {
  // The only user is the one who runs the workers, so they may fetch whatever that user could.
  std::vector<std::string> settings{R"(import_url_prefixes=["https://", "http://"])",
                                    fmt::format("worker_cores={}", options.threads)};
  settings.insert(settings.end(), options.settings.begin(), options.settings.end());
  return {.control_nodes = 1, .cluster = {.settings = settings}};
}

// The link is printed too, so it does not matter if this fails.
void show_in_browser(const std::string& link, const fs::path& dir) {
  const auto has = [](const char* variable) { return std::getenv(variable) != nullptr; };
  const char* browser = has("BROWSER")                             ? std::getenv("BROWSER")
                        : has("WSL_DISTRO_NAME")                   ? "wslview"
                        : has("DISPLAY") || has("WAYLAND_DISPLAY") ? "xdg-open"
                                                                   : nullptr;
  if (browser == nullptr) return;
  // Every user of the machine can read a command line, so the link's token stays in a private file.
  const fs::path file = fs::absolute(dir / "open.html");
  const std::string page = fmt::format(
      R"(<!doctype html><meta http-equiv="refresh" content="0;url={0}"><a href="{0}">patchcensus</a>)",
      link);
  if (!write_file(file, page, 0600)) return;
  std::ignore = start_detached({.words = {browser, file}, .log_file = "/dev/null"});
}

Result<> open_page(const OpenOptions& options) {
  TRY_ASSIGN(const fs::path dir, make_temporary_cluster_dir());
  std::shared_ptr<const CellSource> source;
  if (!options.raster.path.empty()) {
    TRY_ASSIGN(source, options.open());
  }
  TRY_ASSIGN(const Roster roster, bring_cluster_up(dir, choices_for(options)));
  std::string link = roster.servers.front() + "/#/maps";
  if (source) {
    const MapTarget target{map_name_of(options.raster.path)};
    ApiClient client({.servers = roster.servers, .token = roster.token});
    TRY(import_by_upload(client, *source, target, options.threads));
    source.reset();
    link += "/" + target.name;
  }
  link += "?token=" + roster.token;
  TRY(print_to_stdout(link + "\n"));
  fmt::print(stderr, "The page is at that address until you press Ctrl-C. Nothing is kept.\n");
  if (!options.no_browser) show_in_browser(link, dir);
  while (true) pause();
}

}  // namespace

void add_open_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("open", "Explore a map in the browser, on this machine");
  const auto options = std::make_shared<OpenOptions>();
  options->add_to(command);
  command.get_option("raster")->required(false);
  // Starts no browser. Off because most users want one; turn it on in a script or over ssh. There
  // is no gain to measure, and no journal entry covers it.
  command.add_flag("--no-browser", options->no_browser, "Only print the page's address");
  command.add_option("--set", options->settings, "NAME=VALUE of a setting, such as basemap_url")
      ->allow_extra_args(false);
  add_threads_option(command, options->threads);
  on_run(command, [options] { return open_page(*options); });
}

}  // namespace patchcensus
