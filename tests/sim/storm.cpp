#include "sim/storm.h"

#include <algorithm>
#include <array>

#include "ledger/keys.h"

namespace patchcensus::sim {
namespace {

constexpr Duration longest_fault = 6s;
constexpr Duration frozen_lane_is_down_after = 700ms;

class Faults {
 public:
  Faults(Fleet& fleet, Judge& judge)
      : fleet_(fleet),
        judge_(judge),
        world_(fleet.world),
        dice_(world_.dice),
        lane_(dice_.below(fleet.controls.size())),
        control_(*fleet.controls[lane_]),
        span_(dice_.up_to(longest_fault / (1 << dice_.below(5)))) {}

  void kill_workers() {
    for (WorkerNode* node : some_workers()) node->process.kill();
  }
  void stop_workers() {
    for (WorkerNode* node : some_workers()) {
      node->process.after({}, [node] {
        node->worker.leave();
        node->process.kill();
      });
    }
  }
  void warn_workers() {
    for (WorkerNode* node : some_workers()) {
      node->process.after({}, [node] { node->worker.drain([node] { node->process.kill(); }); });
    }
  }
  void pause_workers() {
    for (WorkerNode* node : some_workers()) pause(node->process);
  }
  void slow_workers() {
    for (WorkerNode* node : some_workers()) slow_down(node->process);
  }
  void slow_a_lane() { slow_down(fleet_.lanes.servers[lane_]->process); }
  void cut_workers_from_a_lane() {
    for (WorkerNode* node : some_workers()) node->engine.cut(lane_, 1100ms, span_);
  }
  void cut_workers_from_the_store() {
    for (WorkerNode* node : some_workers()) node->process.cut_from_store_until = end();
  }

  // Always the same worker, so that some other can do the work.
  void hang_a_workers_threads() {
    if (fleet_.workers.size() > 1) fleet_.workers.back()->process.hang_threads();
  }
  // On any worker, even the only one. That takes half a minute to mend, so it happens once a run.
  void hang_a_read() {
    if (std::exchange(fleet_.has_hung_a_read, true)) return;
    fleet_.workers[dice_.below(fleet_.workers.size())]->process.hang_next_offload();
  }
  void garble_an_answer() {
    fleet_.lanes.garbling = std::max(fleet_.lanes.garbling, Lanes::Garbling::next_answer);
  }

  // The first worker and the first control node always come back.
  void lose_workers() {
    for (WorkerNode* node : some_workers()) {
      node->gone_for_good = node != fleet_.workers.front();
      node->process.kill();
    }
  }
  void lose_a_control_node() {
    control_.gone_for_good = lane_ > 0 && control_.process.is_alive();
    kill_a_control_node();
    kill_a_lane();
  }

  void lose_a_control_nodes_store() {
    if (lane_ > 0) control_.process.cut_from_store_until = Instant::max();
  }

  void kill_a_control_node() { control_.process.kill(); }
  void pause_a_control_node() { pause(control_.process); }
  void cut_a_control_node_from_the_ledger() { control_.process.cut_from_ledger_until = end(); }
  void cut_a_control_node_from_the_store() { control_.process.cut_from_store_until = end(); }
  void cut_a_control_node_from_the_lanes() {
    for (Lane lane = 0; lane < fleet_.controls.size(); ++lane) {
      if (dice_.chance(0.7)) control_.engine.cut(lane, frozen_lane_is_down_after, span_);
    }
  }
  void jump_a_clock() {
    control_.process.wall_clock_offset_ms +=
        dice_.one_of({-1, 1}) * (int64_t{1} << dice_.below(37));
  }

  void kill_a_lane() { fleet_.lanes.servers[lane_]->process.kill(); }
  void freeze_a_lane() {
    pause(fleet_.lanes.servers[lane_]->process);
    if (span_ < frozen_lane_is_down_after) return;
    world_.after(frozen_lane_is_down_after,
                 [&fleet = fleet_, lane = lane_] { fleet.cut_all(lane, 400ms); });
  }

  void kill_everything() {
    for (ControlNode* node : fleet_.controls) node->process.kill();
    for (Server* server : fleet_.lanes.servers) server->process.kill();
    for (WorkerNode* node : fleet_.workers) node->process.kill();
  }
  void stop_the_ledger() { raise(world_.weather.ledger_is_down); }
  void stop_the_store() { raise(world_.weather.store_is_down); }

  void damage_a_map() {
    const auto keys = judge_.keys_of_live_maps();
    if (keys.empty()) return;
    const std::string& key = keys[dice_.below(keys.size())];
    std::string& bytes = fleet_.objects.contents.at(key);
    judge_.on_damage(key);
    if (bytes.empty() || dice_.chance(0.3)) return (void)fleet_.objects.contents.erase(key);
    if (dice_.chance(0.5)) return bytes.resize(dice_.below(bytes.size()));
    bytes[dice_.below(bytes.size())] ^= 1;
  }

  void leave_a_mount_point_empty() { mount_wrong_store({}); }
  void share_another_clusters_store() {
    mount_wrong_store({{"identity/theirs", ""}, {"uploads/theirs/geojson", "{}"}});
  }

  // It has the identity and the newest stamps, and what is written there must never be confirmed.
  void give_workers_a_copy_of_the_store() {
    const Mount copy = copy_of_the_store();
    for (WorkerNode* node : some_workers()) mount(*node, copy);
  }

  // For a lone control node, that would be the same as moving the store.
  void give_a_control_node_a_copy_of_the_store() {
    if (fleet_.controls.size() == 1) return;
    const Mount copy = copy_of_the_store();
    mount(control_, copy);
    if (dice_.chance(0.5)) return;
    for (WorkerNode* node : some_workers()) mount(*node, copy);
  }

  // A fresh copy comes and goes again and again, so that a few calls stray and the next do not.
  void flicker_between_the_store_and_copies() {
    std::vector<Node*> nodes;
    if (dice_.chance(0.7)) std::ranges::copy(some_workers(), std::back_inserter(nodes));
    if (fleet_.controls.size() > 1 && dice_.chance(0.5)) nodes.push_back(&control_);
    Duration at{};
    for (int swap = 0; swap < 20; ++swap, at += dice_.any_scale(500ms)) {
      world_.after(at, [&objects = fleet_.objects, nodes, swap] {
        const Mount copy = swap % 2 == 0 ? std::make_shared<MemoryStore>() : nullptr;
        if (copy) copy->contents = objects.contents;
        for (Node* node : nodes) node->mount = copy;
      });
    }
  }

  // Always the same node: the promise is about one node's word. A lone node cannot be checked, so
  // it is not made to overlook the jobs that still read a deleted map.
  void damage_a_control_nodes_ledger() {
    using Damage = LedgerDamage::Kind;
    const auto number = static_cast<uint32_t>(fleet_.controls.size() - 1);
    fleet_.damage_at_next_start[number] = {
        dice_.one_of({Damage::missing, Damage::flipped_key, Damage::flipped_value}), dice_.next(),
        number == 0 ? keys::pending : "-"};
    fleet_.controls[number]->process.kill();
    world_.after(span_ + 2s, [&fleet = fleet_, number] {
      fleet.damage_at_next_start.erase(number);
      ControlNode& node = *fleet.controls[number];
      if (node.ledger.damage.kind != Damage::none) node.process.kill();
    });
  }

 private:
  Mount copy_of_the_store() {
    auto copy = std::make_shared<MemoryStore>();
    copy->contents = fleet_.objects.contents;
    return copy;
  }

  void mount_wrong_store(const std::map<std::string, std::string>& contents) {
    const auto wrong = std::make_shared<MemoryStore>();
    wrong->contents = contents;
    if (dice_.chance(0.5)) mount(control_, wrong);
    for (WorkerNode* node : some_workers()) mount(*node, wrong);
    world_.after(span_, [&world = world_, wrong, contents] {
      world.require(wrong->contents == contents, "a wrong store is left alone",
                    "a node changed a store that is not the cluster's");
    });
  }

  // A folder can change under a running node. A bucket changes only with its configuration.
  void mount(Node& node, const Mount& other) {
    node.mount = other;
    if (fleet_.scenario.store_kind == ClusterStore::Kind::bucket || dice_.chance(0.3)) {
      node.process.kill();
    }
    world_.after(span_, [&mount = node.mount] { mount.reset(); });
  }

  std::vector<WorkerNode*> some_workers() {
    const double share = dice_.one_of({0.0, 0.1, 0.7, 1.0});
    const WorkerNode* surely = fleet_.workers[dice_.below(fleet_.workers.size())];
    std::vector<WorkerNode*> chosen;
    for (WorkerNode* node : fleet_.workers) {
      if (node == surely || dice_.chance(share)) chosen.push_back(node);
    }
    return chosen;
  }
  void pause(Process& process) {
    process.pause();
    world_.after(span_, [&process] { process.resume(); });
  }
  // To a tenth of its speed.
  void slow_down(Process& process) {
    for (Duration from{}; from + 90ms < span_; from += 100ms) {
      world_.after(from, [&process] { process.pause(); });
      world_.after(from + 90ms, [&process] { process.resume(); });
    }
  }
  void raise(bool& flag) {
    flag = true;
    world_.after(span_, [&flag] { flag = false; });
  }
  [[nodiscard]] Instant end() const { return world_.now() + span_; }

  Fleet& fleet_;
  Judge& judge_;
  World& world_;
  Dice& dice_;
  Lane lane_;
  ControlNode& control_;
  Duration span_;
};

struct Kind {
  std::string_view name;
  void (Faults::*inject)();
};

#define KIND(name)                 \
  Kind {                           \
    "fault: " #name, &Faults::name \
  }
constexpr std::array kinds{KIND(kill_workers),
                           KIND(stop_workers),
                           KIND(warn_workers),
                           KIND(slow_workers),
                           KIND(slow_a_lane),
                           KIND(pause_workers),
                           KIND(cut_workers_from_a_lane),
                           KIND(cut_workers_from_the_store),
                           KIND(hang_a_workers_threads),
                           KIND(hang_a_read),
                           KIND(garble_an_answer),
                           KIND(lose_workers),
                           KIND(lose_a_control_node),
                           KIND(lose_a_control_nodes_store),
                           KIND(kill_a_control_node),
                           KIND(pause_a_control_node),
                           KIND(cut_a_control_node_from_the_ledger),
                           KIND(cut_a_control_node_from_the_store),
                           KIND(cut_a_control_node_from_the_lanes),
                           KIND(jump_a_clock),
                           KIND(kill_a_lane),
                           KIND(freeze_a_lane),
                           KIND(kill_everything),
                           KIND(stop_the_ledger),
                           KIND(stop_the_store),
                           KIND(damage_a_map),
                           KIND(leave_a_mount_point_empty),
                           KIND(share_another_clusters_store),
                           KIND(give_workers_a_copy_of_the_store),
                           KIND(give_a_control_node_a_copy_of_the_store),
                           KIND(flicker_between_the_store_and_copies),
                           KIND(damage_a_control_nodes_ledger)};

// A fault that meets no job shows little, so it waits for one while the storm lasts.
void inject(Fleet& fleet, Judge& judge, const Kind& kind) {
  World& world = fleet.world;
  if (world.now() >= world.weather.until) return;
  if (!judge.has_pending_jobs()) {
    return world.after(world.dice.up_to(100ms), [&] { inject(fleet, judge, kind); });
  }
  world.note(kind.name);
  (Faults(fleet, judge).*kind.inject)();
}

void strike_a_burst(Fleet& fleet) {
  World& world = fleet.world;
  fleet.lanes.leads_to_kill = world.dice.below(5);
  if (world.dice.chance(0.5)) return;
  world.after(world.dice.up_to(fleet.scenario.storm), [&fleet] {
    fleet.world.note("fault: all workers connect again");
    for (WorkerNode* node : fleet.workers) node->engine.hang_up();
  });
}

}  // namespace

void begin_storm(Fleet& fleet, Judge& judge) {
  World& world = fleet.world;
  const Scenario& scenario = fleet.scenario;
  world.note("storms");
  world.weather = scenario.weather;
  world.weather.until = world.now() + scenario.storm;
  world.after(scenario.storm, [&world] {
    const Weather was = world.weather;
    world.weather = {.ledger_is_down = was.ledger_is_down, .store_is_down = was.store_is_down};
  });

  if (scenario.twist.is_burst) strike_a_burst(fleet);

  // Half of a run's faults are of one kind, so that some runs repeat a fault many times.
  const Kind& favourite = kinds[world.dice.below(kinds.size())];
  for (uint32_t left = scenario.faults; left > 0; --left) {
    const Kind& kind = world.dice.chance(0.5) ? favourite : kinds[world.dice.below(kinds.size())];
    world.after(world.dice.up_to(scenario.storm), [&] { inject(fleet, judge, kind); });
  }
}

}  // namespace patchcensus::sim
