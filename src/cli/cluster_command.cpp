// patchcensus cluster init|up|start|status|down
#include <fmt/ranges.h>

#include "cli/command.h"
#include "cli/table.h"
#include "node/local_cluster.h"
#include "node/local_readiness.h"
#include "node/store_watch.h"
#include "raster/advice.h"
#include "store/s3/profile.h"

namespace patchcensus {
namespace {

void add_choices(CLI::App& command, ClusterChoices& choices) {
  StoreSettings& store = choices.store;
  command.add_option("--store", store.location,
                     "A folder that every node sees, or s3://bucket/prefix");
  command.add_option("--s3-endpoint", store.endpoint, "Such as https://s3.example.org");
  command
      .add_option("--s3-region", store.region,
                  "The bucket's region, if the server does not name it")
      ->envname(std::getenv("AWS_REGION") != nullptr ? "AWS_REGION" : "AWS_DEFAULT_REGION")
      ->capture_default_str();
  command.add_option("--s3-access-key", store.access_key)->envname("AWS_ACCESS_KEY_ID");
  command.add_option("--s3-secret-key", store.secret_key)->envname("AWS_SECRET_ACCESS_KEY");
  // StoreSettings, in store/store.h, says why these two flags are off and when to turn them on.
  command.add_flag("--s3-find-keys", store.find_keys,
                   "Each node finds and renews its keys as AWS's tools do. This is the default "
                   "without lasting keys");
  command.add_flag("--s3-virtual-hosts", store.virtual_hosts,
                   "Name the bucket in the host, not in the path");
  command.add_option("--s3-profile", store.profile, "Each node uses this AWS profile");
  command
      .add_option("--s3-worker-access-key", choices.worker_access_key,
                  "One with fewer rights, for the workers")
      ->envname("WORKER_AWS_ACCESS_KEY_ID");
  command.add_option("--s3-worker-secret-key", choices.worker_secret_key)
      ->envname("WORKER_AWS_SECRET_ACCESS_KEY");
  command.add_option("--s3-ca-file", store.ca_file, "The authority that signed the endpoint");
  // Config::tls, in node/config.h, says why this is off and when to turn it on.
  command.add_flag("--tls", choices.tls,
                   "Use TLS for the API and the engine too, as for the ledger");
  // Each --set takes exactly one value. Otherwise CLI11 would split a JSON list at its commas.
  command.add_option("--set", choices.settings, "NAME=VALUE of a setting; may be repeated")
      ->allow_extra_args(false);
}

std::set<std::string> typed_s3_options(const CLI::App& command) {
  std::set<std::string> names;
  for (const CLI::Option* typed : command.parse_order()) {
    if (typed->get_name().starts_with("--s3-")) names.insert(typed->get_name());
  }
  return names;
}

// Keys in the environment stay out of the nodes' files if they will expire, or if the nodes are to
// find their own.
Result<> settle_keys(const CLI::App& command, StoreSettings& store) {
  const auto typed = typed_s3_options(command);
  const bool nodes_look = store.find_keys || !store.profile.empty();
  if (typed.contains("--s3-access-key") || typed.contains("--s3-secret-key")) {
    if (!nodes_look) return {};
    return fail(Problem::bad_input, "Give either keys, or --s3-find-keys or --s3-profile.");
  }
  if (nodes_look || !variable("AWS_SESSION_TOKEN").empty())
    store.access_key = store.secret_key = "";
  return {};
}

std::shared_ptr<std::string> add_dir(CLI::App& command) {
  auto dir = std::make_shared<std::string>();
  command.add_option("--dir", *dir, "The cluster's folder")->required();
  return dir;
}

// Shell lines that point the client commands at a cluster, without showing its token.
std::string client_environment(const std::vector<std::string>& servers,
                               const std::string& token_file, const char* token_name,
                               const std::string& ca_file) {
  return fmt::format("export PATCHCENSUS_SERVER={}\n",
                     shell_word(fmt::to_string(fmt::join(servers, ",")))) +
         fmt::format("export PATCHCENSUS_TOKEN=$(awk -F'\"' '$2 == \"{}\" {{print $4}}' < {})\n",
                     token_name, shell_word(token_file)) +
         (ca_file.empty() ? ""
                          : fmt::format("export PATCHCENSUS_CA_FILE={}\n", shell_word(ca_file)));
}

std::string describe(const Roster& roster) {
  std::vector<TableRow> rows;
  size_t workers = 0;
  size_t working = 0;
  std::vector<std::string> down;
  const std::set<std::string> out_of_reach = nodes_out_of_reach(roster);
  for (const RosterNode& node : roster.nodes) {
    const std::string refusal = read_refusal(node.dir);
    const std::string& reason = refusal.empty() ? node.waiting_for : refusal;
    const char* state = !reason.empty() ? "waiting" : node.pids.empty() ? "down" : "up";
    if (reason.empty() && out_of_reach.contains(node.name)) state = "out of reach";
    if (node.role == "control") {
      rows.push_back({node.name, state, roster.servers.at(rows.size()), reason});
      continue;
    }
    ++workers;
    if (!reason.empty()) {
      rows.push_back({node.name, state, "", reason});
    } else if (node.pids.empty()) {
      down.push_back(node.name);
    } else {
      ++working;
    }
  }
  const std::string count = fmt::format("{} of {} workers are up", working, workers);
  const bool few = !down.empty() && down.size() <= 10;
  return format_table(rows, "llll") + count +
         (few ? fmt::format("; down: {}.\n", fmt::join(down, " ")) : ".\n");
}

void tell_of_workers_file(const NewCluster& made) {
  const Config& config = made.common;
  if (!made.former_worker_file.empty()) {
    const auto kept = places_that_differ(workers_config(config), made.worker);
    fmt::print(stderr, "Values that worker.json keeps from {}: {}{}.\n",
               made.former_worker_file.string(), fmt::join(kept, ", "),
               kept.empty() ? "none differ" : "");
  }
  if (!config.store.secret_key.empty() && made.worker.store.secret_key == config.store.secret_key) {
    fmt::print(stderr,
               "worker.json holds the control nodes' S3 keys; see --s3-worker-access-key.\n");
  }
}

void add_init(CLI::App& cluster) {
  auto& command = *cluster.add_subcommand("init", "Make the configurations for real machines");
  const auto request = std::make_shared<SetupRequest>();
  command.add_option("--dir", request->out, "Where to write them")->required();
  command.add_option("--control", request->hosts, "The control nodes' hosts: HOST,HOST,HOST")
      ->required()
      ->delimiter(',');
  command.add_option("--listen", request->listen, "The IP address that control nodes listen on")
      ->capture_default_str();
  // Config::allow_plain_text, in node/config.h, says why this is off and when to turn it on.
  command.add_flag("--allow-plain-text", request->allow_plain_text,
                   "Listen beyond loopback without --tls");
  command.add_option("--port", request->first_port, "The first of a control node's four ports")
      ->check(CLI::Range(1, 65'500))
      ->capture_default_str();
  command
      .add_option("--node-dir", request->node_dir, "Where each machine keeps its nodes' folders")
      ->capture_default_str();
  auto* id = command.add_option("--cluster-id", request->cluster_id,
                                "An existing cluster's, if its files are lost");
  auto* renew =
      command
          .add_option(
              "--renew", request->renew,
              "A control node's file, to renew that cluster's credentials and keep its settings")
          ->type_name("FILE")
          ->excludes(id);
  command
      .add_option("--worker-file", request->worker_file,
                  "The workers' file in use, or none (default: worker.json beside that of --renew)")
      ->type_name("FILE")
      ->needs(renew);
  add_choices(command, request->choices);
  command.get_option("--store")->required();
  on_run(command, [&command, request]() -> Result<> {
    TRY(settle_keys(command, request->choices.store));
    TRY_ASSIGN(const NewCluster made, set_up_cluster(*request));
    const Config& config = made.common;
    const auto out = std::filesystem::absolute(request->out);
    fmt::print(
        stderr,
        "Wrote {}. Give each control node its control-N.json, and every worker worker.json.\n",
        out.string());
    tell_of_workers_file(made);
    if (config.store.looks_for_keys()) {
      fmt::print(stderr, "A node whose file holds no S3 keys finds its own, as AWS's tools do.\n");
    }
    if (!request->cluster_id.empty()) {
      fmt::print(stderr,
                 "These files lack any setting that was edited in the old ones, and a shorter "
                 "expiry deletes data. To keep the settings, use --renew.\n");
    }
    if (!made.store_claimed) {
      fmt::print(stderr,
                 "The store is not yet marked as this cluster's: {}\nThe nodes will wait until you "
                 "run this on a machine that sees it:\n  patchcensus store claim --config {}\n",
                 made.store_claimed.error().message, (out / "control-0.json").string());
    }
    std::vector<std::string> servers;
    servers.reserve(config.control.size());
    for (const auto& address : config.control) servers.push_back(api_url(address, config.tls));
    return print_to_stdout(client_environment(servers, out / "control-0.json", "first_admin_token",
                                              config.tls ? out / "ca.pem" : ""));
  });
}

void add_up(CLI::App& cluster) {
  auto& command = *cluster.add_subcommand("up", "Start or resume a cluster on this machine");
  const auto dir = add_dir(command);
  const auto choices = std::make_shared<LocalChoices>();
  command
      .add_option("--workers", choices->workers,
                  "Start N workers of one core each. Without it, a new cluster gets one worker "
                  "that uses every core")
      ->check(CLI::Range(0, 10'000));
  command.add_option("--control-nodes", choices->control_nodes, "How many (3)")
      ->check(CLI::Range(1, 7));
  add_choices(command, choices->cluster);
  on_run(command, [&command, dir, choices]() -> Result<> {
    choices->s3_options = typed_s3_options(command);
    TRY(settle_keys(command, choices->cluster.store));
    TRY_ASSIGN(const Roster roster, bring_cluster_up(*dir, *choices));
    fmt::print(stderr, "{}", describe(roster));
    return print_to_stdout(client_environment(
        roster.servers, std::filesystem::absolute(*dir) / "cluster.json", "token", roster.ca_file));
  });
}

void add_start(CLI::App& cluster) {
  auto& command = *cluster.add_subcommand("start", "Restart nodes that are down");
  const auto dir = add_dir(command);
  const auto names = std::make_shared<std::vector<std::string>>();
  command.add_option("NODE", *names, "Such as control-1 or worker-7")->required();
  on_run(command, [dir, names]() -> Result<> {
    TRY_ASSIGN(const Roster roster, start_cluster_nodes(*dir, *names));
    fmt::print(stderr, "{}", describe(roster));
    return {};
  });
}

void add_status(CLI::App& cluster) {
  auto& command =
      *cluster.add_subcommand("status", "Show which nodes are up, and what they wait for");
  on_run(command, [dir = add_dir(command)]() -> Result<> {
    TRY_ASSIGN(const Roster roster, cluster_status(*dir));
    return print_to_stdout(describe(roster));
  });
}

}  // namespace

void add_cluster_commands(CLI::App& app) {
  auto& cluster = *app.add_subcommand("cluster", "Set up a cluster, or run one on this machine");
  cluster.require_subcommand(1);
  add_up(cluster);
  add_start(cluster);
  add_status(cluster);
  auto& down = *cluster.add_subcommand("down", "End every process; the maps and jobs stay");
  on_run(down, [dir = add_dir(down)] { return bring_cluster_down(*dir); });
  add_init(cluster);
}

}  // namespace patchcensus
