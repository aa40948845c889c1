#include "node/etcd_command.h"

#include <fmt/ranges.h>

#include "net/address_book.h"
#include "node/node_dir.h"

namespace patchcensus {
namespace {

std::vector<std::string> tuning_flags(const Settings& settings) {
  return {
      fmt::format("--heartbeat-interval={}", settings.ledger_heartbeat_ms),
      fmt::format("--election-timeout={}", settings.ledger_election_ms),
      fmt::format("--max-txn-ops={}", max_transaction_steps),
      // A member that comes back, or is cut off, must not depose a working leader.
      "--pre-vote",
      // Its check would hold up a rejoin for five seconds. We add only learners and remove only
      // members that are down, and neither can cost a quorum.
      "--strict-reconfig-check=false",
      // Heartbeats make revisions all the time, and nothing reads old ones.
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=1m",
      "--snapshot-count=10000",
      // We enforce max_ledger_bytes ourselves. etcd's own quota stops every write, so it lies well
      // above, even where the setting has been lowered below what the ledger holds.
      fmt::format("--quota-backend-bytes={}",
                  std::max(settings.max_ledger_bytes, default_ledger_bytes) / 4 * 5),
      "--max-wals=2",
      "--logger=zap",
      "--log-outputs=stderr",
      "--log-level=error",
  };
}

void add_tls_flags(const TlsFiles& tls, std::vector<std::string>& flags) {
  for (const std::string link : {"--", "--peer-"}) {
    flags.push_back(link + "client-cert-auth");
    flags.push_back(link + "trusted-ca-file=" + tls.ca_file);
    flags.push_back(link + "cert-file=" + tls.cert_file);
    flags.push_back(link + "key-file=" + tls.key_file);
  }
  // The certificate proves a peer. The address that it dials from may be any of its machine's.
  flags.emplace_back("--experimental-peer-skip-client-san-verification");
}

Command command_with(const Config& config, size_t node, const std::vector<std::string>& flags) {
  const ControlAddress& address = config.control[node];
  std::vector<std::string> words = {
      config.settings.etcd_program,
      "--name=" + address.name,
      "--data-dir=" + ledger_dir(config).string(),
      "--listen-client-urls=" + url_of("https", config.listen, address.ledger_port),
      "--listen-peer-urls=" + url_of("https", config.listen, address.ledger_peer_port),
      "--advertise-client-urls=" + url_of("https", address.host, address.ledger_port),
      "--initial-advertise-peer-urls=" + peer_url(address),
      "--initial-cluster-token=" + config.cluster_id};
  add_tls_flags(ledger_tls_files(config), words);
  for (const auto& more : {tuning_flags(config.settings), flags}) {
    words.insert(words.end(), more.begin(), more.end());
  }
  // A proxy in the environment is for imports, and may not reach the other members.
  Command command{words, {"GOMAXPROCS=4", "NO_PROXY=*"}};
#ifdef __aarch64__
  command.environment.emplace_back("ETCD_UNSUPPORTED_ARCH=arm64");
#endif
  return command;
}

}  // namespace

Result<size_t> control_node_number(const Config& config) {
  for (size_t node = 0; node < config.control.size(); ++node) {
    if (config.control[node].name == config.name && !config.credentials.key.empty()) return node;
  }
  return fail(Problem::bad_input,
              "This is not a control node's configuration; use a file such as control-0.json.");
}

std::filesystem::path ledger_dir(const Config& config) {
  return std::filesystem::path(config.dir) / "ledger";
}

std::string peer_url(const ControlAddress& address) {
  return url_of("https", address.host, address.ledger_peer_port);
}

std::vector<EtcdGateway> ledger_members(const Config& config) {
  return ledger_members(config, ledger_tls_files(config));
}

std::vector<EtcdGateway> ledger_members(const Config& config, const TlsFiles& tls) {
  std::vector<EtcdGateway> members;
  members.reserve(config.control.size());
  for (const ControlAddress& address : config.control) {
    const std::string url = url_of("https", address.host, address.ledger_port);
    members.emplace_back(url, tls, peer_url(address), named_host_of(url) ? address.name : "");
  }
  return members;
}

Command etcd_command(const Config& config, size_t node) {
  std::vector<std::string> peers;
  peers.reserve(config.control.size());
  for (const ControlAddress& peer : config.control)
    peers.push_back(peer.name + "=" + peer_url(peer));
  return command_with(config, node, {fmt::format("--initial-cluster={}", fmt::join(peers, ","))});
}

Command etcd_joining_command(const Config& config, size_t node,
                             const std::vector<Member>& members) {
  std::vector<std::string> peers;
  for (const Member& member : members) {
    const bool ours = member.peer_url == peer_url(config.control[node]);
    peers.push_back(
        fmt::format("{}={}", ours ? config.name : std::to_string(member.id), member.peer_url));
  }
  return command_with(config, node,
                      {fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
                       "--initial-cluster-state=existing"});
}

Command etcd_alone_command(const Config& config, size_t node) {
  Config hidden = config;
  hidden.listen = "127.0.0.1";
  hidden.control[node].ledger_port = 0;
  hidden.control[node].ledger_peer_port = 0;
  return command_with(hidden, node, {"--force-new-cluster"});
}

}  // namespace patchcensus
