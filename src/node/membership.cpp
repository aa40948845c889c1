#include "node/membership.h"

#include <algorithm>
#include <boost/asio/ip/tcp.hpp>
#include <map>
#include <thread>

#include "ledger/comparison.h"
#include "ledger/raft_log.h"
#include "node/etcd_command.h"
#include "node/node_dir.h"
#include "node/ports.h"
#include "node/release.h"

namespace patchcensus {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// A new member may be mute for 5.5 s, if its announcement of itself got lost in a snapshot.
constexpr auto time_to_start = 8s;

// etcd admits one learner at a time, so one whose node has died would keep the rest out for ever.
Result<> wait_for_learner(const Config& config, const Member& learner, const EtcdGateway& quorum) {
  const std::vector<EtcdGateway> members = ledger_members(config);
  const auto answers = [&](const EtcdGateway& member) {
    const auto status = member.status();
    return status && status->id == learner.id;
  };
  const auto give_up = std::chrono::steady_clock::now() + time_to_start;
  while (std::chrono::steady_clock::now() < give_up) {
    if (std::ranges::any_of(members, answers)) return {};
    std::this_thread::sleep_for(100ms);
  }
  return quorum.remove(learner.id);
}

// Our own etcd does not run, so it would be another machine's. We cannot ask that one, since a
// machine often takes its own name to mean itself.
bool others_hear_from(const Config& config, size_t node, uint64_t member_id) {
  const std::vector<EtcdGateway> members = ledger_members(config);
  std::map<size_t, double> before;
  for (size_t other = 0; other < members.size(); ++other) {
    if (other == node) continue;
    if (const auto bytes = members[other].bytes_received_from(member_id)) before[other] = *bytes;
  }
  if (before.empty()) return false;
  std::this_thread::sleep_for(6 * std::chrono::milliseconds(config.settings.ledger_heartbeat_ms));
  return std::ranges::any_of(before, [&](const auto& each) {
    return members[each.first].bytes_received_from(member_id).value_or(0) > each.second;
  });
}

fs::path former_data_dir(const Config& config) {
  return ledger_dir(config).string() + ".former";
}

// If some is aside already, what we have now is only an unfinished copy. The new copy needs about
// as much room as the old data, and comes first.
Result<> set_data_aside(const Config& config) {
  constexpr uint64_t log_bytes = 256 << 20;
  std::error_code cause;
  const uint64_t database_bytes = fs::file_size(ledger_dir(config) / "member/snap/db", cause);
  if (cause || fs::exists(former_data_dir(config), cause) ||
      fs::space(config.dir, cause).available < 2 * database_bytes + log_bytes) {
    return remove_folder(ledger_dir(config));
  }
  return move_folder(ledger_dir(config), former_data_dir(config));
}

Result<std::vector<Member>> rejoin_through(const EtcdGateway& quorum, const Config& config,
                                           size_t node) {
  const std::string url = peer_url(config.control[node]);
  TRY_ASSIGN(const std::vector<Member> before, quorum.members());
  for (const Member& member : before) {
    if (member.name == config.name || member.peer_url == url) {
      // A ledger that has just been founded from our former disk still has our address.
      if (!member.learner && std::ranges::count(before, false, &Member::learner) == 1)
        return fail(Problem::unavailable, "The ledger's only voter has yet to move.");
      if (others_hear_from(config, node, member.id)) {
        return fail(Problem::denied, "{} already runs on another machine; stop one of the two.",
                    config.name);
      }
      TRY(quorum.remove(member.id));
    } else if (member.learner) {
      TRY(wait_for_learner(config, member, quorum));
    }
  }
  TRY_ASSIGN(std::vector<Member> after, quorum.add_learner(url));
  TRY(set_data_aside(config));
  return after;
}

}  // namespace

Result<std::vector<Member>> rejoin_as_learner(const Config& config, size_t node,
                                              uint64_t generation) {
  const std::vector<EtcdGateway> members = ledger_members(config);
  // A copy of a damaged member would join it in outvoting the sound one.
  if (!compare_members(members).all_agree())
    return fail(Problem::damaged, "The other control nodes disagree.");
  for (size_t other = 0; other < members.size(); ++other) {
    if (other == node || !members[other].reach_quorum()) continue;
    if (const auto status = members[other].status();
        status && generation_of(status->applied) == generation) {
      return rejoin_through(members[other], config, node);
    }
  }
  return fail(Problem::not_found, "The other control nodes have no quorum.");
}

bool is_heard_by_others(const Config& config, size_t node) {
  const std::vector<EtcdGateway> gateways = ledger_members(config);
  for (size_t other = 0; other < gateways.size(); ++other) {
    if (other == node) continue;
    for (const Member& member : gateways[other].members().value_or(std::vector<Member>())) {
      if (member.name == config.name) return others_hear_from(config, node, member.id);
    }
  }
  return false;
}

Result<> remove_former_data(const Config& config) {
  return remove_folder(former_data_dir(config));
}

bool member_runs(const Config& config, size_t node) {
  return ledger_members(config)[node].is_running() || runs_older_release(config, node);
}

// Its NATS server greets whoever connects.
bool node_runs(const ControlAddress& node) {
  boost::asio::ip::tcp::iostream server;
  server.expires_after(2s);
  server.connect(node.host, std::to_string(node.engine_port));
  return server.peek() != std::char_traits<char>::eof();
}

Result<> check_no_twin_runs(const Config& config, size_t node) {
  if (!member_runs(config, node)) return {};
  const auto status = ledger_members(config)[node].status();
  if (!status && status.error().problem == Problem::denied) return {};
  return fail(Problem::conflict,
              "{} already runs at {}; stop one of the two. To rehearse a restore, run `patchcensus "
              "ledger restore` first.",
              config.name, peer_url(config.control[node]));
}

Result<> check_ports_are_free(const Config& config, size_t node) {
  for (const uint16_t port :
       {config.control[node].ledger_port, config.control[node].ledger_peer_port}) {
    if (!is_listened_on(config.listen, port)) continue;
    return fail(Problem::unavailable,
                "{} waits for the port {}, which another program has taken; stop that one.",
                config.name, port);
  }
  return {};
}

bool etcd_runs_without_data(const Config& config, size_t node, const std::stop_token& stop) {
  constexpr uint64_t term_of_first_leader = 2;
  Config trial = config;
  trial.dir = fs::path(config.dir) / "trial";
  const auto give_up = std::chrono::steady_clock::now() + 20s;
  const auto has_led = [&] {
    return end_of_raft_log(ledger_dir(trial)).term >= term_of_first_leader;
  };
  bool runs = false;
  if (remove_folder(trial.dir) && write_tls_files(trial)) {
    auto etcd = Child::start(etcd_alone_command(trial, node));
    while (etcd && !runs && !stop.stop_requested() && !etcd->ends_within(100ms) &&
           std::chrono::steady_clock::now() < give_up) {
      runs = has_led();
    }
  }
  std::ignore = remove_folder(trial.dir);
  return runs;
}

std::optional<std::string> other_running_member(const Config& config, size_t node) {
  for (size_t other = 0; other < config.control.size(); ++other) {
    if (other != node && member_runs(config, other)) return config.control[other].name;
  }
  return std::nullopt;
}

}  // namespace patchcensus
