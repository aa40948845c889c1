// The shipped logic, wired up as src/node does it, and a supervisor that restarts whatever dies.
#pragma once

#include "cluster/driver.h"
#include "cluster/worker.h"
#include "control/control.h"
#include "control/proof/prover.h"
#include "sim/lanes.h"
#include "sim/ledger.h"
#include "sim/scenario.h"
#include "sim/store_link.h"
#include "sim/watched_store.h"

namespace patchcensus::sim {

class Fleet;

inline const std::string cluster_id = "ours";

// One life of a node.
struct Node {
  Node(Fleet& fleet, const std::string& name, int threads, std::string shared_address);

  Process process;
  Endpoint engine;
  Mount& mount;
  std::string& note;
  std::shared_ptr<StoreLink> link;
  std::shared_ptr<ClusterStore> store;
  Workloads workloads;
  Runtime runtime;
  bool gone_for_good = false;
  bool stays_dead = false;  // It was so when it died.
};

struct WorkerNode : Node {
  WorkerNode(Fleet& fleet, uint32_t number);

  Worker worker;
};

struct ControlNode : Node {
  ControlNode(Fleet& fleet, uint32_t number);

  LedgerLink ledger;
  Driver driver;
  Prover prover;
  WatchedStore watched_store;
  Control control;
  uint64_t unanswered_calls = 0;
};

class Fleet {
 public:
  Fleet(World& in_world, const Scenario& of_scenario);

  // Every process's connection to that lane.
  void cut_all(Lane lane, Duration notice);

  // Until two work, as a proof and collecting garbage take two. A real ledger has no quorum with
  // fewer.
  void replace_control_nodes();

  World& world;
  const Scenario& scenario;
  Ledger ledger;
  MemoryStore objects;
  std::map<std::string, Mount> mounts;       // By the node's name, since they outlast its restarts.
  std::map<std::string, std::string> notes;  // Likewise: what each left for its next life.
  std::map<uint32_t, LedgerDamage> damage_at_next_start;  // By the control node's number.
  Lanes lanes;
  uint64_t births = 0;
  bool has_hung_a_read = false;

  // The latest life of each.
  std::vector<ControlNode*> controls;
  std::vector<WorkerNode*> workers;

  std::function<bool(Process& worker, const std::string& key)> before_worker_puts;
  std::function<bool(Process& driver, const std::string& key)> before_driver_puts;
  std::function<void(const std::string& key)> on_put_refused;  // To a control node.

 private:
  void start_lane(Lane lane);
  void start_control(uint32_t number);
  void start_worker(uint32_t number);
  void supervise(Node& node, const std::function<void()>& restart);

  // The dead are kept, because events still point at them.
  std::list<Server> all_servers_;
  std::list<ControlNode> all_controls_;
  std::list<WorkerNode> all_workers_;
};

}  // namespace patchcensus::sim
