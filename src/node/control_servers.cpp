#include "node/control_servers.h"

#include "node/engine_server.h"
#include "node/etcd_command.h"
#include "node/release.h"
#include "store/deadlines.h"

namespace patchcensus {
namespace {

// A member that cannot read the witness gives up its disk and joins the ledger anew. A missing
// mount is no reason for that.
void wait_while_wrong(const std::stop_token& stop, const std::shared_ptr<ClusterStore>& store,
                      NodeState& state) {
  while (!stop.stop_requested() && !unless_it_hangs([store] { return store->check(); }) &&
         store->is_wrong()) {
    state.set_waiting_for(store->refusal());
    rest(stop, std::chrono::milliseconds(200));
  }
}

}  // namespace

ControlServers::ControlServers(const Config& config, size_t node,
                               const std::shared_ptr<ClusterStore>& store, NodeState& state)
    : state_(state),
      witness_(with_deadlines_if_folder(store), config.cluster_id, config.control.size(),
               this_release()),
      etcd_(ledger_members(config), node,
            [this](Revision revision) { witnessed_.look_for(revision); }),
      witnessed_(etcd_, ledger_members(config), witness_),
      audit_(config, node, [this] { return etcd_.take_damage_seen(); }),
      member_(config, node, *store, witness_, audit_, state),
      upkeep_(config, node),
      slow_members_(config, node, etcd_, witness_, *store),
      trials_thread_([this](const std::stop_token& stop) { slow_members_.run(stop); }),
      upkeep_thread_([this](const std::stop_token& stop) { upkeep_.run(stop); }),
      audit_thread_([this](const std::stop_token& stop) { audit_.run(stop); }),
      ledger_thread_([this, store](const std::stop_token& stop) {
        wait_while_wrong(stop, store, state_);
        member_.supervise(stop);
      }),
      engine_thread_([&config, node, &state](const std::stop_token& stop) {
        supervise_engine_server(stop, config, node, state);
      }) {}

ControlServers::~ControlServers() {
  trials_thread_.request_stop();
  upkeep_thread_.request_stop();
  audit_thread_.request_stop();
  ledger_thread_.request_stop();
  engine_thread_.request_stop();
}

Result<Answer> ControlServers::transact(const Transaction& transaction) {
  const auto start = std::chrono::steady_clock::now();
  auto answer = witnessed_.transact(transaction);
  slow_members_.note_wait(std::chrono::steady_clock::now() - start);
  if (answer) return answer;
  const std::string reason = state_.waiting_for();
  return reason.empty() ? answer : fail(Error{Problem::unavailable, reason});
}

}  // namespace patchcensus
