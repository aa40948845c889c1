#include "node/local_processes.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <algorithm>
#include <csignal>
#include <set>
#include <sstream>
#include <thread>

#include "store/files.h"

namespace patchcensus {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto time_to_leave = 3s;
constexpr auto time_to_die = 60s;
constexpr auto time_to_be_reaped = 3s;

struct NodeProcess {
  pid_t pid = 0;
  std::string node;
  bool is_astray = false;
};

constexpr std::string_view node_variable = "PATCHCENSUS_LOCAL_NODE";
constexpr std::string_view folder_variable = "PATCHCENSUS_LOCAL_FOLDER";

// The same by whichever path the folder is reached, and after it has been renamed.
std::string identity_of(const fs::path& folder) {
  struct statx status{};
  if (statx(AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) return "";
  return fmt::format("{}:{}:{}:{}.{}", status.stx_dev_major, status.stx_dev_minor, status.stx_ino,
                     status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

// Requires: `environment` has a zero byte before each entry.
std::string value_in(const std::string& environment, std::string_view name) {
  const std::string start = fmt::format("{}{}=", '\0', name);
  const size_t at = environment.find(start);
  return at == std::string::npos ? "" : environment.c_str() + at + start.size();
}

std::string proc_file(pid_t pid, const char* name) {
  return read_file(fmt::format("/proc/{}/{}", pid, name)).value_or("");
}

// Such as "State" or "PPid". Empty if there is no such process.
std::string status_field(const std::string& status, const std::string& name) {
  const size_t at = status.find("\n" + name + ":");
  std::string value;
  if (at != std::string::npos) std::istringstream(status.substr(at + name.size() + 2, 32)) >> value;
  return value;
}

bool is_doomed(const std::string& status) {
  const auto pending = std::strtoull(status_field(status, "ShdPnd").c_str(), nullptr, 16);
  return status.empty() || (pending >> (SIGKILL - 1) & 1) != 0;
}

std::vector<NodeProcess> node_processes(const fs::path& nodes_dir) {
  const std::string ours = identity_of(nodes_dir.parent_path());
  std::vector<NodeProcess> processes;
  std::error_code cause;
  for (fs::directory_iterator at("/proc", cause), end; !cause && at != end; at.increment(cause)) {
    const pid_t pid = std::atoi(at->path().filename().c_str());
    if (pid == 0) continue;
    const std::string environment = '\0' + proc_file(pid, "environ");
    const fs::path node_dir = value_in(environment, node_variable);
    if (node_dir.empty()) continue;
    const std::string began_in = value_in(environment, folder_variable);
    const bool began_here = !ours.empty() && began_in == ours;
    const bool writes_here =
        node_dir.parent_path() == nodes_dir ||
        (began_here && identity_of(node_dir.parent_path().parent_path()) == ours);
    if (!began_here && !writes_here) continue;
    processes.push_back({pid, node_dir.filename(), began_here != writes_here});
  }
  return processes;
}

// A process loses its environment some time before it lets go of its ports and its pid.
void wait_until_gone(std::set<pid_t> pids) {
  const auto give_up = Clock::now() + time_to_be_reaped;
  while (!pids.empty() && Clock::now() < give_up) {
    std::erase_if(pids, [](pid_t pid) { return proc_file(pid, "status").empty(); });
    std::this_thread::sleep_for(5ms);
  }
}

}  // namespace

std::vector<std::string> node_badge(const fs::path& nodes_dir, const std::string& name) {
  return {fmt::format("{}={}", node_variable, (nodes_dir / name).string()),
          fmt::format("{}={}", folder_variable, identity_of(nodes_dir.parent_path()))};
}

bool has_moved_beneath_its_nodes(const fs::path& nodes_dir) {
  return std::ranges::any_of(node_processes(nodes_dir), &NodeProcess::is_astray);
}

RunningNodes running_nodes(const fs::path& nodes_dir) {
  RunningNodes nodes;
  std::multimap<std::string, pid_t> children;
  for (const auto& [pid, node, is_astray] : node_processes(nodes_dir)) {
    const std::string status = proc_file(pid, "status");
    if (is_doomed(status)) continue;
    if (getsid(pid) == pid) {
      nodes[node] = {pid};
    } else {
      children.emplace(node, pid);
    }
  }
  for (const auto& [node, pid] : children) {
    if (nodes.contains(node)) nodes[node].push_back(pid);
  }
  return nodes;
}

bool has_ended(pid_t pid) {
  const std::string state = status_field(proc_file(pid, "status"), "State");
  return state.empty() || state == "Z";
}

Result<> end_nodes(const fs::path& nodes_dir,
                   const std::function<bool(const std::string&)>& chosen) {
  const auto start = Clock::now();
  std::set<pid_t> asked;
  while (Clock::now() - start < time_to_die) {
    std::vector<NodeProcess> left = node_processes(nodes_dir);
    std::erase_if(left, [&](const NodeProcess& process) { return !chosen(process.node); });
    if (left.empty()) {
      wait_until_gone(asked);
      return {};
    }
    for (const auto& [pid, node, is_astray] : left) {
      // A control node ends its own children, and would only replace those that we ended.
      if (asked.insert(pid).second && getsid(pid) == pid) kill(pid, SIGTERM);
      kill(pid, Clock::now() - start < time_to_leave ? SIGCONT : SIGKILL);
    }
    std::this_thread::sleep_for(20ms);
  }
  return fail(Problem::failed, "Some processes of {} outlast SIGKILL; check that disk.",
              nodes_dir.string());
}

}  // namespace patchcensus
