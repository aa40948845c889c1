#include "node/local_cluster.h"
#include "node/etcd_version.h"

#include <algorithm>
#include <map>
#include <set>
#include <thread>

#include "node/local_processes.h"
#include "node/local_readiness.h"
#include "node/node_dir.h"
#include "node/node_state.h"
#include "node/process.h"
#include "node/store_watch.h"

namespace patchcensus {

namespace fs = std::filesystem;

namespace {

using namespace std::chrono_literals;

// Other programs have files of that name too. Beside our configuration, it is ours and damaged.
Result<> check_roster_is_ours(const fs::path& dir) {
  std::error_code ignored;
  if (!fs::exists(dir / "cluster.json", ignored) ||
      fs::exists(config_file(dir, "control-0"), ignored) ||
      !read_roster(dir).value_or(Roster{}).folder().empty()) {
    return {};
  }
  return fail(Problem::bad_input, "{} is not that of a patchcensus cluster; use another --dir.",
              (dir / "cluster.json").string());
}

// Processes are known by the path of their folder, so every command must spell it alike.
Result<fs::path> existing_dir(const fs::path& dir) {
  TRY(read_roster(dir));
  TRY(check_roster_is_ours(dir));
  return fs::canonical(dir);
}

Result<FileLock> wait_for_other_commands(const fs::path& dir) {
  return FileLock::take(dir / "command.lock", 5min);
}

void note_processes(const fs::path& dir, Roster& roster) {
  auto running = running_nodes(dir / "nodes");
  for (RosterNode& node : roster.nodes) {
    node.pids = running[node.name];
    if (node.pids.empty()) node.waiting_for.clear();
  }
}

Result<> start_node(const fs::path& dir, RosterNode& node) {
  Command command{.words = {fs::read_symlink("/proc/self/exe"), node.role, "--config"},
                  .environment = node_badge(dir / "nodes", node.name),
                  .log_file = dir / "logs" / (node.name + ".log")};
  const std::vector<std::string> rest =
      node.role == "control"
          ? std::vector<std::string>{config_file(dir, node.name), "--local-cluster", dir}
          : std::vector<std::string>{config_file(dir, "worker"), "--name", node.name, "--dir",
                                     node.dir};
  command.words.insert(command.words.end(), rest.begin(), rest.end());
  TRY(make_private_folder(node.dir));
  TRY_ASSIGN(const pid_t pid, start_detached(command));
  node.pids = {pid};
  node.waiting_for = node.role == "control" ? still_starting : "";
  return {};
}

// A child wears its badge only once it has executed the program. Until then no command would list
// it, or end it.
void wait_until_seen(const fs::path& dir, std::map<std::string, pid_t> children) {
  const auto give_up = std::chrono::steady_clock::now() + 1min;
  while (!children.empty() && std::chrono::steady_clock::now() < give_up) {
    const auto running = running_nodes(dir / "nodes");
    std::erase_if(children, [&](const auto& child) {
      return running.contains(child.first) || has_ended(child.second);
    });
    if (!children.empty()) std::this_thread::sleep_for(5ms);
  }
}

Result<> start_those_down(const fs::path& dir, const std::set<std::string>& names) {
  TRY(make_private_folder(dir / "logs"));
  Result<> started;
  std::map<std::string, pid_t> children;
  TRY(change_roster(dir, [&](Roster& roster) {
    note_processes(dir, roster);
    for (RosterNode& node : roster.nodes) {
      if (!started || !node.pids.empty() || !names.contains(node.name)) continue;
      started = start_node(dir, node);
      if (started) children[node.name] = node.pids.front();
    }
  }));
  wait_until_seen(dir, std::move(children));
  return started;
}

std::set<std::string> names_in(const Roster& roster, std::string_view role = {}) {
  std::set<std::string> names;
  for (const RosterNode& node : roster.nodes) {
    if (role.empty() || node.role == role) names.insert(node.name);
  }
  return names;
}

// Only these prove that no node runs. We do not see the processes of another container or user.
Result<std::vector<FileLock>> lock_control_nodes(const fs::path& dir) {
  std::vector<FileLock> locks;
  std::error_code cause;
  for (fs::directory_iterator at(dir / "nodes", cause), end; !cause && at != end;
       at.increment(cause)) {
    const fs::path file = at->path() / "lock";
    if (std::error_code ignored;
        !at->path().filename().string().starts_with("control-") || !fs::exists(file, ignored))
      continue;
    TRY_ASSIGN(FileLock lock, FileLock::take(file, 3s));
    locks.push_back(std::move(lock));
  }
  return locks;
}

// A node that has just been killed takes a moment to let go of its ports.
bool keep_ports_of(ControlAddress address, PortReservation& ports) {
  const auto give_up = std::chrono::steady_clock::now() + 3s;
  for (const uint16_t* port : ports_of(address)) {
    while (!ports.keep(*port)) {
      if (std::chrono::steady_clock::now() > give_up) return false;
      std::this_thread::sleep_for(20ms);
    }
  }
  return true;
}

// Nodes read each other's addresses only when they start. So if one needs new ports, all restart.
Result<bool> needs_restart(const fs::path& dir, const Config& config, const RunningNodes& running,
                           PortReservation& ports) {
  for (const ControlAddress& address : config.control) {
    if (running.contains(address.name) || keep_ports_of(address, ports)) continue;
    // Or they would be ended in vain.
    if (std::error_code ignored; fs::exists(dir / "nodes" / address.name, ignored)) {
      TRY(FileLock::take(dir / "nodes" / address.name / "lock", 0ms));
    }
    TRY(check_store_of(config));
    fmt::print(stderr, "A port of {} has been taken, so the cluster restarts with another.\n",
               address.name);
    return true;
  }
  return false;
}

// While a control node runs, the configuration stays as it is.
Result<Config> settle_config(const fs::path& dir, const LocalChoices& choices,
                             PortReservation& ports) {
  auto config = load_config(config_file(dir, "control-0"));
  if (config) TRY(check_choices(*config, choices));
  const auto running = running_nodes(dir / "nodes");
  bool from_down = running.empty() || !running.begin()->first.starts_with("control-") ||
                   has_moved_beneath_its_nodes(dir / "nodes");
  if (!from_down && config) {
    TRY_ASSIGN(from_down, needs_restart(dir, *config, running, ports));
  }
  if (from_down) {
    TRY(end_nodes(dir / "nodes", [](const std::string&) { return true; }));
    TRY_ASSIGN(const auto locks, lock_control_nodes(dir));
    return configure_local_cluster(dir, choices, ports);
  }
  if (config && changes_worker_cores(*config, choices)) {
    return fail(Problem::conflict,
                "This cluster has one worker with all the cores; bring it down before you give it "
                "a number of workers.");
  }
  TRY(config);
  TRY_ASSIGN(const bool changes_s3, apply_s3_options(*config, choices));
  if (choices.cluster.settings.empty() && !changes_s3) return config;
  return fail(Problem::conflict,
              "Settings change only while a cluster is down; bring it down first.");
}

// Workers that the new roster lacks are ended, and their caches removed.
Result<> adopt_roster(const fs::path& dir, const Roster& before, Roster planned) {
  const std::set<std::string> kept = names_in(planned);
  TRY(end_nodes(dir / "nodes", [&](const std::string& name) { return !kept.contains(name); }));
  for (const std::string& name : names_in(before, "worker")) {
    if (!kept.contains(name)) TRY(remove_folder(dir / "nodes" / name));
  }
  TRY(change_roster(dir, [&](Roster& roster) {
    for (size_t node = 0; node < std::min(roster.servers.size(), planned.servers.size()); ++node) {
      planned.nodes[node].waiting_for = roster.nodes[node].waiting_for;
    }
    roster = planned;
    note_processes(dir, roster);
  }));
  return {};
}

}  // namespace

Result<Roster> bring_cluster_up(const fs::path& given_dir, const LocalChoices& choices) {
  TRY(make_private_folder(given_dir));
  const fs::path dir = fs::canonical(given_dir);
  TRY(check_roster_is_ours(dir));
  TRY_ASSIGN(const FileLock lock, wait_for_other_commands(dir));
  const Roster before = read_roster(dir).value_or(Roster{});
  const uint32_t workers =
      choices.workers.value_or(before.nodes.empty() ? 1 : names_in(before, "worker").size());
  PortReservation ports;
  TRY_ASSIGN(const Config config, settle_config(dir, choices, ports));
  TRY(check_etcd_version(config.settings));
  TRY(find_program(config.settings.nats_program));
  const Roster planned = plan_roster(dir, config, workers);
  TRY(adopt_roster(dir, before, planned));
  // Control nodes first, or a thousand workers would keep dialling them while they start.
  for (const char* role : {"control", "worker"}) {
    TRY(start_those_down(dir, names_in(planned, role)));
    TRY(wait_until_ready(dir, names_in(planned, role), Readiness::whole_cluster));
  }
  return cluster_status(dir);
}

Result<Roster> start_cluster_nodes(const fs::path& given_dir,
                                   const std::vector<std::string>& names) {
  TRY_ASSIGN(const fs::path dir, existing_dir(given_dir));
  TRY_ASSIGN(const Roster roster, read_roster(dir));
  // Its nodes would take the ports, and its workers the folders, of the cluster that it came from.
  if (std::error_code ignored; !fs::equivalent(roster.folder(), dir, ignored)) {
    return fail(Problem::conflict,
                "This cluster's folder was moved or copied from {}; run `patchcensus cluster up` "
                "on it first.",
                roster.folder().string());
  }
  const std::set<std::string> known = names_in(roster);
  for (const std::string& name : names) {
    if (known.contains(name)) continue;
    return fail(Problem::bad_input, "The cluster has no node {}; cluster.json lists its nodes.",
                name);
  }
  const std::set<std::string> chosen(names.begin(), names.end());
  {
    TRY_ASSIGN(const FileLock lock, wait_for_other_commands(dir));
    TRY(start_those_down(dir, chosen));
  }
  TRY(wait_until_ready(dir, chosen, Readiness::as_far_as_possible));
  return cluster_status(dir);
}

Result<Roster> cluster_status(const fs::path& given_dir) {
  TRY_ASSIGN(const fs::path dir, existing_dir(given_dir));
  return change_roster(dir, [&](Roster& roster) { note_processes(dir, roster); });
}

Result<> bring_cluster_down(const fs::path& given_dir) {
  TRY_ASSIGN(const fs::path dir, existing_dir(given_dir));
  TRY_ASSIGN(const FileLock lock, wait_for_other_commands(dir));
  TRY(end_nodes(dir / "nodes", [](const std::string&) { return true; }));
  TRY(lock_control_nodes(dir));
  TRY(cluster_status(dir));
  return {};
}

}  // namespace patchcensus
