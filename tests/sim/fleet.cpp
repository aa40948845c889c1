#include "sim/fleet.h"

#include "base/check.h"

namespace patchcensus::sim {
namespace {

constexpr int driver_threads = 16;
constexpr Duration longest_restart = 2s;

ControlSettings settings_of(const Scenario& scenario, uint32_t number) {
  ControlSettings settings = scenario.control;
  settings.node_name = fmt::format("control-{}", number);
  settings.control_nodes = scenario.control_nodes;
  return settings;
}

Surroundings surroundings_of(World& world, const Process& process, const ClusterStore& store,
                             Proof& proof, bool was_stopped_cleanly) {
  return {.wall_clock_ms =
              [&] { return process.wall_clock_offset_ms + world.now().time_since_epoch() / 1ms; },
          .random = [&] { return world.dice.next(); },
          .memory_bytes = [&] { return process.memory_bytes(); },
          .store_refusal = [&] { return store.refusal(); },
          .is_store_away = [&] { return store.is_away(); },
          .proof = &proof,
          .store_silence = [&] { return store.silence(); },
          .was_stopped_cleanly = was_stopped_cleanly};
}

// As src/node does on a thread of its own.
void watch_store(Node& node, std::function<void(bool is_ours)> then, Duration delay = {}) {
  node.process.after(delay, [&node, then = std::move(then)]() mutable {
    (void)node.store->check();
    then(node.store->refusal().empty());
    watch_store(node, std::move(then), 500ms);
  });
}

}  // namespace

Node::Node(Fleet& fleet, const std::string& name, int threads, std::string shared_address)
    : process(fleet.world, fmt::format("{}#{}", name, ++fleet.births), threads,
              fleet.scenario.work_time),
      engine(fleet.world, fleet.lanes, process, std::move(shared_address)),
      mount(fleet.mounts[name]),
      note(fleet.notes[name]),
      link(std::make_shared<StoreLink>(fleet.world, fleet.objects, mount, process)),
      store(std::make_shared<ClusterStore>(link, fleet.scenario.store_kind, "the store", cluster_id,
                                           [this] { return process.now(); })),
      workloads(store, {}),
      runtime{process, engine, workloads, process.name()} {}

WorkerNode::WorkerNode(Fleet& fleet, uint32_t number)
    : Node(fleet, fmt::format("worker-{}", number),
           Worker::offload_threads_per_core * static_cast<int>(fleet.scenario.cores_of(number)),
           std::string(workers_address)),
      worker(runtime, {.name = fmt::format("worker-{}", number),
                       .number = number,
                       .cores = fleet.scenario.cores_of(number),
                       .store_silence = [this] { return store->silence(); },
                       .expect_stamp = std::bind_front(&ClusterStore::expect_stamp, store),
                       .set_refusal = std::bind_front(&ClusterStore::set_copy_refusal, store),
                       .is_crashing = [this] { return process.is_crashing(); },
                       .job_that_crashed = [this] { return process.job_that_crashed(); },
                       .memory_bytes = [this] { return process.memory_bytes(); },
                       .last_lifes_note = std::exchange(note, ""),
                       .keep_note =
                           [this](const std::string& text) {
                             if (process.is_alive()) note = text;
                           }}) {
  link->before_put = [this, &fleet](const auto& key) {
    return fleet.before_worker_puts(process, key);
  };
  worker.leave();
  engine.start(worker);
  watch_store(*this, [this, was_ours = false](bool is_ours) mutable {
    if (std::exchange(was_ours, is_ours) != is_ours) is_ours ? worker.come_back() : worker.leave();
  });
}

ControlNode::ControlNode(Fleet& fleet, uint32_t number)
    : Node(fleet, fmt::format("control-{}", number),
           Control::offload_threads + Prover::offload_threads + driver_threads,
           std::string(control_address)),
      ledger(fleet.world, fleet.ledger, *store, process),
      driver(runtime, {.own_lane = number,
                       .plan = fleet.scenario.plan,
                       .lane_of_node = {{"control-0", 0}, {"control-1", 1}, {"control-2", 2}}}),
      prover({process, engine, driver, *store, *store, ledger,
              [&fleet] { return fleet.world.dice.next(); }},
             {.node = number, .nodes = fleet.scenario.control_nodes, .secret = "secret"}),
      watched_store(*store, [&fleet](const auto& key) { fleet.on_put_refused(key); }),
      control(
          process, prover.ledger(), watched_store, driver, settings_of(fleet.scenario, number),
          surroundings_of(fleet.world, process, *store, prover, !std::exchange(note, "").empty())) {
  if (fleet.scenario.twist.has_indexes) control.context.surroundings.index_kinds = {tables_kind};
  process.on_stop = [this] { note = "stopped"; };
  link->before_put = [this, &fleet](const auto& key) {
    return fleet.before_driver_puts(process, key);
  };
  watch_store(*this, [](bool /*is_ours*/) {});
  runtime.newest_stamp = [this] { return prover.newest_stamp(); };
  runtime.once_store_is_proven = std::bind_front(&Prover::once_proven, &prover);
  engine.start(prover);
}

Fleet::Fleet(World& in_world, const Scenario& of_scenario)
    : world(in_world),
      scenario(of_scenario),
      lanes{.servers = std::vector<Server*>(scenario.control_nodes)},
      controls(scenario.control_nodes),
      workers(scenario.workers) {
  CHECK(claim_store(objects, "the store", cluster_id), "a new store was refused");
  for (Lane lane = 0; lane < scenario.control_nodes; ++lane) start_lane(lane);
  for (uint32_t number = 0; number < scenario.control_nodes; ++number) start_control(number);
  for (uint32_t number = 0; number < scenario.workers; ++number) start_worker(number);
}

void Fleet::cut_all(Lane lane, Duration notice) {
  for (Connection& connection : lanes.servers[lane]->connections) {
    if (connection.open) connection.endpoint.cut(lane, notice, {});
  }
}

void Fleet::replace_control_nodes() {
  const auto works = [](const ControlNode* node) {
    return !node->stays_dead && node->process.cut_from_store_until != Instant::max();
  };
  for (uint32_t number = 0; number < controls.size(); ++number) {
    if (controls.size() == 1 || std::ranges::count_if(controls, works) >= 2) return;
    controls[number]->process.cut_from_store_until = {};
    if (controls[number]->stays_dead) start_control(number);
  }
}

void Fleet::start_lane(Lane lane) {
  lanes.servers[lane] = &all_servers_.emplace_back(world, lane);
  lanes.servers[lane]->process.on_death = [this, lane] {
    cut_all(lane, world.dice.one_of({1ms, 1100ms}));
    world.after(world.dice.any_scale(longest_restart), [this, lane] {
      if (!controls[lane]->gone_for_good) start_lane(lane);
    });
  };
}

void Fleet::start_control(uint32_t number) {
  controls[number] = &all_controls_.emplace_back(*this, number);
  controls[number]->ledger.damage = std::exchange(damage_at_next_start[number], {});
  supervise(*controls[number], [this, number] { start_control(number); });
}

void Fleet::start_worker(uint32_t number) {
  workers[number] = &all_workers_.emplace_back(*this, number);
  supervise(*workers[number], [this, number] { start_worker(number); });
}

// A lane may go on handing tasks to a dead process for a while.
void Fleet::supervise(Node& node, const std::function<void()>& restart) {
  node.process.on_death = [this, &node, restart] {
    world.after(world.dice.any_scale(2s), [&node] { node.engine.hang_up(); });
    node.stays_dead = node.gone_for_good;
    if (!node.stays_dead) world.after(world.dice.any_scale(longest_restart), restart);
  };
}

}  // namespace patchcensus::sim
