#include "node/restored_node.h"

#include <atomic>
#include <thread>

#include "api/api_server.h"
#include "control/control.h"
#include "ledger/etcd.h"
#include "ledger/witness.h"
#include "net/asio_loop.h"
#include "node/backup.h"
#include "node/control_settings.h"
#include "node/etcd_command.h"
#include "node/membership.h"
#include "node/node_dir.h"
#include "node/ports.h"
#include "store/cluster_store.h"
#include "store/deadlines.h"
#include "store/files.h"
#include "store/read_only_store.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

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

// Finds out whether the cluster has gone on since the restore, and then remembers that on the disk.
class Overtaking {
 public:
  Overtaking(const Config& config, size_t node, const std::shared_ptr<Store>& store)
      : config_(config),
        node_(node),
        witness_(with_deadlines_if_folder(store), config.cluster_id, config.control.size()) {}

  void look_at_members() {
    // If the real node runs too, this is a rehearsal that was not called one.
    if (other_running_member(config_, node_) && check_no_twin_runs(config_, node_)) note();
  }

  void look_at_store() {
    has_seen_twin_ = has_seen_twin_ || !check_no_twin_runs(config_, node_);
    has_read_store_ = witness_.refresh().has_value();
    // Beside its twin this is a rehearsal, which only another ledger puts out of date.
    const LogPosition now = highest(witness_.marks());
    if (has_seen_twin_ ? generation_of(now) > generation_of(mark_) : now > mark_) note();
  }

  // Empty while the node may answer.
  [[nodiscard]] std::string refusal() const {
    if (has_happened_) {
      return fmt::format(
          "The cluster may have gone on since this node's restore, so the node answers nothing. To "
          "let it vote again, delete {}. To look at the backup before `patchcensus ledger "
          "take-over`, start it with --rehearsal.",
          file_.parent_path().string());
    }
    return has_read_store_ ? ""
                           : "This node cannot read the store, and so cannot tell whether its "
                             "restored ledger is out of date; bring the store back.";
  }

 private:
  void note() {
    if (!has_happened_.exchange(true)) std::ignore = write_file(file_, "");
  }

  const Config& config_;
  const size_t node_;
  Witness witness_;
  const LogPosition mark_ = mark_at_restore(config_);
  bool has_seen_twin_ = false;
  const std::filesystem::path file_ = with_restored_ledger(config_).dir + "/overtaken";
  std::atomic<bool> has_happened_ = read_file(file_).has_value();
  std::atomic<bool> has_read_store_ = false;
};

// The first look is over when this returns.
std::jthread keep_looking(std::chrono::milliseconds period, const std::function<void()>& look) {
  look();
  return std::jthread([=](const std::stop_token& stop) {
    while (rest(stop, period), !stop.stop_requested()) look();
  });
}

}  // namespace

Result<> run_restored_node(const Config& config, size_t node, NodeState& state, bool is_rehearsal) {
  TRY(check_restore_is_the_latest(config));
  const Error refusal{
      Problem::conflict,
      fmt::format("{} has a restored ledger, which only reads. To let it replace the cluster's, "
                  "stop every control node and run `patchcensus ledger take-over`. To drop it, "
                  "delete {}.",
                  config.name, with_restored_ledger(config).dir)};
  TRY_ASSIGN(const auto cluster_store, open_cluster_store(config.store, config.cluster_id));
  ReadOnlyStore store(with_deadlines_if_folder(cluster_store), refusal);

  PortReservation ports;
  TRY_ASSIGN(const Config hidden, hidden_ledger(config, node, ports));
  TRY_ASSIGN(const Child etcd, Child::start(etcd_command(hidden, 0)));
  state.set_ledger_pid(etcd.pid());
  state.set_waiting_for(refusal.message);
  Etcd ledger(ledger_members(hidden), 0);

  Overtaking overtaking(config, node, cluster_store);
  std::jthread members_watch;
  std::jthread store_watch;
  if (!is_rehearsal) {
    store_watch = keep_looking(1s, [&] { overtaking.look_at_store(); });
    members_watch = keep_looking(100ms, [&] {
      overtaking.look_at_members();
      const std::string why = overtaking.refusal();
      state.set_waiting_for(why.empty() ? refusal.message : why);
    });
  }

  AsioLoop loop(Control::offload_threads);
  loop.on_stop_signal([&loop] { loop.stop(); });
  NoWorkers runner;
  Surroundings surroundings = real_surroundings();
  surroundings.refusal_of_changes = refusal;
  surroundings.store_refusal = [&] { return is_rehearsal ? "" : overtaking.refusal(); };
  Control control(loop, ledger, store, runner, control_settings(config), std::move(surroundings));
  control.context.meters.votes = [] { return false; };
  TRY_ASSIGN(const auto api, serve_api(api_settings(config, node), control));
  loop.run();
  loop.join_offloads();
  return {};
}

}  // namespace patchcensus
