// Control nodes on a real etcd and a real folder, in one process. The test plays the workers, so
// that it decides when each attempt ends, and can cut any node's line to the ledger.
#pragma once

#include <gtest/gtest.h>

#include <atomic>

#include "control/control.h"
#include "ledger/etcd.h"
#include "net/asio_loop.h"
#include "packed/write_map.h"
#include "support/etcd_server.h"
#include "synth/synth.h"

namespace patchcensus {

class HeldOrders final : public Runner {
 public:
  struct Held {
    Order order;
    std::function<void(Result<Outcome>)> done;
  };

  void start(const Order& order, std::function<void(Result<Outcome>)> done) override {
    ++starts;
    orders[order.job_id] = {order, std::move(done)};
  }
  void stop(const std::string& job_id) override { orders.erase(job_id); }
  double progress(const std::string& /*job_id*/) const override { return 0.5; }
  std::vector<PartRecord> parts(const std::string& /*job_id*/) const override { return {}; }
  std::string waiting_for(const std::string& /*job_id*/) const override { return ""; }
  Duration silent_for(const std::string& /*job_id*/) const override { return step_time; }
  std::vector<std::string> live_workers() const override { return workers; }
  void expect_jobs_on(const LiveMaps& live) override { maps = live; }

  LiveMaps maps;
  std::map<std::string, Held> orders;
  int starts = 0;
  std::vector<std::string> workers{"worker"};
  Duration step_time{};
};

class FaultyLine final : public KeyValue {
 public:
  explicit FaultyLine(KeyValue& ledger) : ledger_(ledger) {}

  Result<Answer> transact(const Transaction& transaction) override {
    const bool is_poll = transaction.conditions.empty() && !transaction.reads.empty();
    if (is_poll && polls_cut) has_refused_a_poll = true;
    if (cut || (is_poll && polls_cut)) return fail(Problem::unavailable, "The line is cut.");
    if (!transaction.conditions.empty() && holds_up_writes && holds_up(transaction))
      return fail(Problem::unavailable, "It is held up.");
    auto answer = ledger_.transact(transaction);
    for (size_t read = 0; answer && answer->held && read < transaction.reads.size(); ++read) {
      if (!transaction.reads[read].keys_only && answer->found[read].size() > most_entries)
        return fail(Problem::unavailable, "The answer took too long.");
    }
    if (transaction.conditions.empty() || answers_to_lose == 0) return answer;
    --answers_to_lose;
    return fail(Problem::unavailable, "The answer was lost.");
  }

  std::atomic<bool> cut = false;
  std::atomic<bool> polls_cut = false;   // The node then goes on with an old view.
  std::atomic<int> answers_to_lose = 0;  // Of conditional writes, after they took effect.
  std::atomic<bool> has_refused_a_poll = false;
  std::atomic<bool> holds_up_writes = false;  // Those that `holds_up` chooses.
  std::function<bool(const Transaction&)> holds_up;
  static constexpr size_t most_entries = 600;  // In one answer.

 private:
  KeyValue& ledger_;
};

class ControlTest : public testing::Test {
 protected:
  struct Node {
    Node(ControlTest& test, const ControlSettings& own_settings)
        : line(test.etcd),
          control(test.loop, line, *test.store, runner, own_settings,
                  {.wall_clock_ms = [this] { return wall_clock_ms; },
                   .random = real_surroundings().random,
                   .job_that_crashed = [this] { return job_that_crashed; },
                   .memory_bytes = [this] { return memory_bytes; },
                   .life_id = real_surroundings().random_id(),
                   .last_crash = test.last_crash}) {
      control.context.surroundings.store_silence = [this] { return store_silence; };
      control.context.surroundings.store_refusal = [this] { return why_store_is_away; };
    }

    int64_t wall_clock_ms = 1'700'000'000'000;
    std::optional<std::string> job_that_crashed;
    uint64_t memory_bytes = 0;
    Duration store_silence{};
    std::string why_store_is_away;
    HeldOrders runner;
    FaultyLine line;
    Control control;
  };

  ~ControlTest() override { loop.join_offloads(); }

  Node& add_node() { return add_node(fmt::format("control-{}", nodes.size())); }

  Node& add_node(const std::string& name) {
    settings.node_name = name;
    Node& node = *nodes.emplace_back(std::make_unique<Node>(*this, settings));
    run_until([&] { return check_founded(node.control.context.live()).has_value(); });
    admin = identify(node, "secret").value();
    return node;
  }

  void run_until(const std::function<bool()>& holds) {
    const Instant give_up = loop.now() + std::chrono::seconds(60);
    while (!holds()) {
      CHECK(loop.now() < give_up, "what the test waits for did not happen");
      loop.after(std::chrono::milliseconds(1), [this] { loop.stop(); });
      loop.run();
    }
  }

  template <class T>
  Result<T> await(const std::function<void(Reply<T>)>& ask) {
    std::optional<Result<T>> answer;
    ask([&](Result<T> value) { answer = std::move(value); });
    run_until([&] { return answer.has_value(); });
    return *answer;
  }

  Result<Caller> identify(Node& node, const std::string& secret) {
    return await<Caller>([&](auto reply) { node.control.tokens.identify(secret, reply); });
  }

  Result<JobStatus> submit(Node& node, const Submission& submission) {
    return await<JobStatus>([&](auto reply) { node.control.admission.submit(submission, reply); });
  }
  Result<JobStatus> submit_census(Node& node, const std::string& key = "") {
    return submit(node, {admin, key, false, {{"raster", "land"}}});
  }
  std::string submit_import(Node& node, bool overwrite = false) {
    Json request = Json::parse(R"({"name": "land", "synth": {"size": [2000, 2000]}})");
    request["overwrite"] = overwrite;
    return submit(node, {admin, "", true, request}).value().job.id;
  }

  // Does the workers' part, as soon as the node has asked for it.
  void compute(Node& node, const std::string& id) {
    run_until([&] { return node.runner.orders.contains(id); });
    const HeldOrders::Held held = node.runner.orders.extract(id).mapped();
    if (held.order.kind == "import") {
      const auto land = open_synthetic({.shape = {2000, 2000}}).value();
      ASSERT_TRUE(write_packed_map(
          *land, {.store = *store, .folder = held.order.output_folder, .with_overviews = true}, 1));
    }
    Outcome outcome{{{"by", node.control.context.settings.node_name}}};
    if (makes_outputs && Json::parse(held.order.request).contains("patches")) {
      StoredOutput table{"patches", OutputKind::table, held.order.output_folder, "", {{}}};
      ASSERT_TRUE(table.write_part(*store, table.parts[0], ""));
      outcome.outputs = {table};
    }
    held.done(outcome);
  }

  JobRecord look_up(Node& node, const std::string& id, Duration wait = {}) {
    const Caller caller = identify(node, "secret").value();
    return await<JobStatus>([&](auto reply) { node.control.jobs.wait(caller, id, wait, reply); })
        .value()
        .job;
  }
  JobRecord end_of(Node& node, const std::string& id) {
    return look_up(node, id, std::chrono::seconds(50));
  }
  JobRecord finish(Node& node, const std::string& id) {
    compute(node, id);
    return end_of(node, id);
  }

  size_t jobs_in_ledger() { return etcd.list("history/*/").value().size(); }
  bool stored(const std::string& folder) { return !store->list(folder).value().empty(); }

  EtcdServer server;
  Etcd etcd = server.patient_client();
  ScratchFolder store_folder;
  std::shared_ptr<Store> store = open_store({.location = store_folder.path()}).value();
  ControlSettings settings{.first_admin_token = "secret",
                           .poll_every = std::chrono::milliseconds(20),
                           .take_over_after = std::chrono::hours(1)};
  AsioLoop loop{8};
  std::vector<std::unique_ptr<Node>> nodes;
  Caller admin;
  bool makes_outputs = true;
  std::optional<Crash> last_crash;  // What the next node finds on its disk.
};

}  // namespace patchcensus
