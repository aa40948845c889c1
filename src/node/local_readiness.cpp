#include "node/local_readiness.h"

#include <algorithm>
#include <thread>

#include "base/json.h"
#include "net/http_client.h"
#include "node/local_processes.h"
#include "node/node_state.h"
#include "node/store_watch.h"

namespace patchcensus {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto longest_wait = 120s;  // A thousand workers, on a small and busy machine.
constexpr auto wait_on_a_reason = 20s;
constexpr auto time_to_form = 60s;
constexpr auto short_wait = 5s;
constexpr auto glance = 1s;  // For the reasons of other nodes to catch up with the new ones.

// Empty if the control node is ready and hears so many workers.
std::string ask_api(const Roster& roster, size_t node, size_t workers) {
  const std::string& name = roster.nodes[node].name;
  const auto response =
      http_call({.url = roster.servers[node] + "/readyz", .tls = {roster.ca_file}, .timeout = 2s});
  if (!response) return fmt::format("{} does not answer.", name);
  const Json body = Json::parse(response->body, nullptr, false);
  if (!body.is_object()) return fmt::format("{} is not ready.", name);
  if (response->status != 200)
    return fmt::format("{} is not ready. {}", name, body.value("detail", ""));
  const auto heard = body.value("workers", size_t{0});
  return heard >= workers ? "" : fmt::format("{} hears {} of {} workers.", name, heard, workers);
}

// The first thing that keeps the nodes from being ready, or nothing.
std::string obstacle(const Roster& roster, const std::set<std::string>& names) {
  size_t workers = 0;
  bool workers_named = false;
  for (const RosterNode& node : roster.nodes) {
    if (names.contains(node.name) && !node.waiting_for.empty()) return node.waiting_for;
    workers += node.role == "worker" && !node.pids.empty() ? 1 : 0;
    workers_named |= node.role == "worker" && names.contains(node.name);
  }
  for (size_t node = 0; node < roster.servers.size(); ++node) {
    const RosterNode& control = roster.nodes[node];
    if (control.pids.empty() || !(workers_named || names.contains(control.name))) continue;
    std::string answer = ask_api(roster, node, workers_named ? workers : 0);
    if (!answer.empty()) return answer;
  }
  return "";
}

Result<> check_alive(const fs::path& dir, const Roster& roster,
                     const std::set<std::string>& names) {
  for (const RosterNode& node : roster.nodes) {
    if (!names.contains(node.name) || (!node.pids.empty() && !has_ended(node.pids.front())))
      continue;
    return fail(Problem::failed, "{} ended while starting; read {}.", node.name,
                (dir / "logs" / (node.name + ".log")).string());
  }
  return {};
}

bool gives_a_reason(const RosterNode& node) {
  return !node.waiting_for.empty() && node.waiting_for != still_starting;
}

// After a restore or the loss of disks, control nodes join one by one, and meanwhile each names a
// reason for waiting.
bool ledger_is_forming(const Roster& roster) {
  bool is_forming = false;
  for (const RosterNode& node : roster.nodes) {
    if (node.role != "control") continue;
    const auto says = [&](const char* words) {
      return node.waiting_for.find(words) != std::string::npos;
    };
    if (node.pids.empty() || says(no_disk_is_whole)) return false;
    is_forming |= says(awaits_quorum) || says(still_starting);
  }
  return is_forming;
}

bool refuses_its_store(const RosterNode& node) {
  return node.role == "control" && !read_refusal(node.dir).empty();
}

}  // namespace

std::set<std::string> nodes_out_of_reach(const Roster& roster) {
  std::set<std::string> names;
  for (size_t i = 0; i < roster.servers.size(); ++i) {
    const RosterNode& node = roster.nodes[i];
    if (node.pids.empty() || !node.waiting_for.empty()) continue;
    const auto answer =
        http_call({.url = roster.servers[i] + "/healthz", .tls = {roster.ca_file}, .timeout = 2s});
    if (!answer) names.insert(node.name);
  }
  return names;
}

Result<> wait_until_ready(const fs::path& dir, const std::set<std::string>& names,
                          Readiness readiness) {
  const auto start = Clock::now();
  auto last_forming = start;
  while (true) {
    TRY_ASSIGN(const Roster roster, read_roster(dir));
    const std::string reason = obstacle(roster, names);
    if (reason.empty()) return {};
    const auto waited = Clock::now() - start;
    const bool stuck = std::ranges::any_of(roster.nodes, gives_a_reason);
    const auto patience = reason == still_starting ? wait_on_a_reason : stuck ? glance : short_wait;
    if (readiness == Readiness::as_far_as_possible && waited > patience) return {};
    TRY(check_alive(dir, roster, names));
    const bool is_refused = std::ranges::any_of(roster.nodes, refuses_its_store);
    if (!is_refused && waited < time_to_form && ledger_is_forming(roster))
      last_forming = Clock::now();
    if (waited > longest_wait ||
        (Clock::now() - last_forming > wait_on_a_reason && (stuck || is_refused))) {
      return fail(Problem::unavailable,
                  "The cluster runs but is not ready, and its logs are in {}. {}",
                  (dir / "logs").string(), reason);
    }
    std::this_thread::sleep_for(25ms);
  }
}

}  // namespace patchcensus
