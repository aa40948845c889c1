#include "node/restored_node.h"

#include <atomic>
#include <thread>

#include "api/api_server.h"
#include "control/control.h"
#include "ledger/etcd.h"
#include "net/asio_loop.h"
#include "node/backup.h"
#include "node/control_settings.h"
#include "node/etcd_command.h"
#include "node/membership.h"
#include "node/node_dir.h"
#include "node/ports.h"
#include "store/cluster_store.h"
#include "store/read_only_store.h"

namespace patchcensus {
namespace {

class NoWorkers final : public Runner {
 public:
  void start(const Order& /*order*/, std::function<void(Result<Outcome>)> /*done*/) override {}
  void stop(const std::string& /*job_id*/) override {}
  [[nodiscard]] double progress(const std::string& /*job_id*/) const override { return 0; }
  [[nodiscard]] std::vector<PartRecord> parts(const std::string& /*job_id*/) const override {
    return {};
  }
  [[nodiscard]] std::string waiting_for(const std::string& /*job_id*/) const override { return ""; }
  [[nodiscard]] std::vector<std::string> live_workers() const override { return {}; }
};

// A ledger of one member, which listens on loopback.
Result<Config> hidden_ledger(const Config& config, size_t node, PortReservation& ports) {
  Config hidden = with_restored_ledger(config);
  ControlAddress address{.name = config.control[node].name, .host = "127.0.0.1"};
  TRY(ports.keep_or_replace(address.ledger_port));
  TRY(ports.keep_or_replace(address.ledger_peer_port));
  hidden.listen = address.host;
  hidden.control = {address};
  TRY(write_tls_files(hidden));
  return hidden;
}

// If the real node runs too, this is a rehearsal that was not called one.
bool has_a_real_nodes_place(const Config& config, size_t node) {
  return other_running_member(config, node) && check_no_twin_runs(config, node);
}

}  // namespace

Result<> run_restored_node(const Config& config, size_t node, NodeState& state, bool is_rehearsal) {
  const Error refusal{
      Problem::conflict,
      fmt::format("{} has a restored ledger, which only reads. To let it replace the cluster's, "
                  "stop every control node and run `patchcensus ledger take-over`. To drop it, "
                  "delete {}.",
                  config.name, with_restored_ledger(config).dir)};
  TRY_ASSIGN(const auto cluster_store, open_cluster_store(config.store, config.cluster_id));
  ReadOnlyStore store(cluster_store, refusal);

  PortReservation ports;
  TRY_ASSIGN(const Config hidden, hidden_ledger(config, node, ports));
  TRY_ASSIGN(const Child etcd, Child::start(etcd_command(hidden, 0)));
  state.set_ledger_pid(etcd.pid());
  state.set_waiting_for(refusal.message);
  Etcd ledger(ledger_members(hidden), 0);

  const std::string out_of_date =
      "Other control nodes run, so this one answers nothing. " + refusal.message;
  std::atomic<bool> is_out_of_date = false;
  const auto look = [&] {
    if (is_rehearsal || is_out_of_date || !has_a_real_nodes_place(config, node)) return;
    is_out_of_date = true;
    state.set_waiting_for(out_of_date);
  };
  look();
  const std::jthread watch([&](const std::stop_token& stop) {
    while (rest(stop, std::chrono::milliseconds(100)), !stop.stop_requested()) look();
  });

  AsioLoop loop(Control::offload_threads);
  loop.on_stop_signal([&loop] { loop.stop(); });
  NoWorkers runner;
  Surroundings surroundings = real_surroundings();
  surroundings.refusal_of_changes = refusal;
  surroundings.store_refusal = [&] { return is_out_of_date ? out_of_date : ""; };
  Control control(loop, ledger, store, runner, control_settings(config), std::move(surroundings));
  control.context.meters.votes = [] { return false; };
  TRY_ASSIGN(const auto api, serve_api(api_settings(config, node), control));
  loop.run();
  loop.join_offloads();
  return {};
}

}  // namespace patchcensus
