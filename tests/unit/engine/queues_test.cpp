#include "engine/queues.h"

#include <algorithm>

#include "engine/session.h"
#include "unit/engine/lanes_fixture.h"

namespace patchcensus {

class Queues : public Lanes {
 protected:
  // Drives bare pulls, which unlike an engine's can expire soon and come before the queues do.
  std::string pull_bare(Duration expiry, const std::function<void(int refusals)>& meanwhile) {
    const auto dialer = make_nats_dialer(settings_of("bare"), servers[0].url()).value();
    std::unique_ptr<NatsConnection> connection;
    eventually([&] { return connection || (connection = dial(*dialer)); });
    Pulls pulls(*connection, 0, "in.bare.", expiry);
    pulls.wish(1, loop.now());
    std::string task;
    int refusals = 0;
    const auto take = [&](const Incoming& incoming) {
      if (incoming.status == 0 && pulls.take_task(1, incoming.reply)) task = incoming.bytes;
      if (incoming.status != 0) pulls.take_refusal(incoming, loop.now());
      refusals += incoming.status != 0 ? 1 : 0;
    };
    eventually([&] {
      meanwhile(refusals);
      pulls.advance(loop.now());
      return !connection->write() || !connection->read(take) || !task.empty();
    });
    return task;
  }

  static std::unique_ptr<NatsConnection> dial(NatsDialer& dialer) {
    auto connection = dialer.dial({"in.bare.>"});
    return connection ? std::move(*connection) : nullptr;
  }
};

TEST_F(Queues, AWishYieldsOneTaskOfItsOwnQueue) {
  Peer& control = join("control-0");
  Peer& worker = join("worker");
  worker.engine->pull(0, 2);
  control.engine->enqueue(0, 1, "elsewhere");
  control.engine->enqueue(0, 2, "first");
  control.engine->enqueue(0, 2, "second");
  ASSERT_TRUE(eventually([&] { return !worker.tasks.empty(); }));
  run_for(500ms);
  ASSERT_EQ(worker.tasks.size(), 1);
  EXPECT_EQ(worker.tasks[0].queue, 2);
  EXPECT_EQ(worker.tasks[0].task, "first");
}

TEST_F(Queues, AWorkerOfAnotherFormatVersionTakesNoTask) {
  Peer& control = join("control-0");
  NatsSettings newer_control = settings_of("control-1");
  NatsSettings newer_worker = settings_of("newer");
  newer_control.own_lanes = {0};
  newer_control.format_version = newer_worker.format_version = 1;
  Peer& upgraded = start(newer_control);
  Peer& newer = start(newer_worker);
  ASSERT_TRUE(eventually([&] { return !upgraded.up.empty() && !newer.up.empty(); }));

  newer.engine->pull(0, 1);
  control.engine->enqueue(0, 1, "old");
  run_for(500ms);
  upgraded.engine->enqueue(0, 1, "new");
  Peer& older = join("older");
  older.engine->pull(0, 1);
  ASSERT_TRUE(eventually([&] { return !older.tasks.empty() && !newer.tasks.empty(); }));
  EXPECT_EQ(older.tasks[0].task, "old");
  EXPECT_EQ(newer.tasks[0].task, "new");
}

TEST_F(Queues, TheLargestTaskGetsThrough) {
  Peer& control = join("control-0");
  control.engine->enqueue(0, open_queue, noise(5 << 20));
  control.engine->pull(0, open_queue);
  ASSERT_TRUE(eventually([&] { return !control.tasks.empty(); }));
  EXPECT_TRUE(control.tasks[0].task == noise(5 << 20));
}

// The pause stands for a slow link, on which the task holds up the pings for as long.
TEST_F(Queues, ALargeTaskGetsTheTimeThatItTakesToSend) {
  Peer& control = join("control-0");
  servers[0].freeze();
  control.engine->enqueue(0, open_queue, noise(5 << 20));
  run_for(1s);
  servers[0].thaw();
  ASSERT_TRUE(control.up.contains(0));
  control.engine->pull(0, open_queue);
  EXPECT_TRUE(eventually([&] { return !control.tasks.empty() || control.downs > 0; }));
}

TEST_F(Queues, AnUnacceptedTaskGoesToAnotherWorker) {
  Peer& control = join("control-0");
  Peer& hesitant = join("hesitant");
  Peer& eager = join("eager");
  hesitant.accepts = false;
  hesitant.engine->pull(0, 1);
  control.engine->enqueue(0, 1, "task");
  ASSERT_TRUE(eventually([&] { return !hesitant.tasks.empty(); }));
  eager.engine->pull(0, 1);
  EXPECT_TRUE(eventually([&] { return !eager.tasks.empty(); }, 5s));
}

TEST_F(Queues, ATaskThatNobodyAcceptsIsRepeatedEverMoreSeldomAndSaysSo) {
  Peer& control = join("control-0");
  control.accepts = false;
  for (int wish = 0; wish < 20; ++wish) control.engine->pull(0, 1);
  control.engine->enqueue(0, 1, "task");
  ASSERT_TRUE(eventually([&] { return control.tasks.size() >= 2; }));
  run_for(2s);
  EXPECT_LE(control.tasks.size(), 5);
  EXPECT_FALSE(control.tasks[0].is_repeat);
  EXPECT_TRUE(control.tasks[1].is_repeat);
}

TEST_F(Queues, TheWishOfAWorkerThatLeftTakesNothing) {
  Peer& control = join("control-0");
  Peer& gone = join("gone");
  gone.engine->pull(0, 1);
  gone.engine.reset();
  control.engine->pull(0, 1);
  control.engine->enqueue(0, 1, "task");
  EXPECT_TRUE(eventually([&] { return !control.tasks.empty(); }, 5s));
}

TEST_F(Queues, LoseNoneOfThousandsOfTasks) {
  Peer& control = join("control-0");
  Peer& worker = join("worker");
  std::set<std::string> unseen;
  for (Queue index = 0; index < 4'000; ++index) {
    control.engine->enqueue(0, index % 4, *unseen.insert(std::to_string(index)).first);
    worker.engine->pull(0, index % 4);
  }
  EXPECT_TRUE(eventually([&] {
    for (const Delivery& task : std::exchange(worker.tasks, {})) {
      if (unseen.erase(task.task) == 0) worker.engine->pull(0, task.queue);  // Delivered again.
    }
    return unseen.empty();
  }));
}

TEST_F(Queues, AWorkerIsUpOnlyOnceAControlNodeHasMadeThem) {
  Peer& worker = start(settings_of("worker"));
  run_for(500ms);
  EXPECT_TRUE(worker.up.empty());
  for (const char* name : {"control-0", "control-1", "control-2"}) start(settings_of(name));
  EXPECT_TRUE(eventually([&] {
    return std::ranges::all_of(peers, [](const Peer& peer) { return !peer.up.empty(); });
  }));
}

TEST_F(Queues, AControlNodeMakesThoseOfItsOwnLaneOnly) {
  servers.resize(2);
  NatsSettings settings = settings_of("control-1");
  settings.own_lanes = {1};
  Peer& control = start(settings);
  ASSERT_TRUE(eventually([&] { return control.up.contains(1); }));
  run_for(500ms);
  EXPECT_FALSE(control.up.contains(0));
}

// With three makers for each lane, some queue in the thousands stayed silent for ever.
TEST_F(Queues, AllDeliverAfterThreeControlNodesStartTogether) {
  constexpr Queue queues = 1'000;
  servers.resize(3);
  Peer& worker = start(settings_of("worker"));
  run_for(500ms);  // For the servers to listen, so that the three are let in at once.
  for (Lane lane = 0; lane < servers.size(); ++lane) {
    NatsSettings settings = settings_of(fmt::format("control-{}", lane));
    settings.own_lanes = {lane};
    settings.queues = queues;
    start(settings);
  }
  for (Lane lane = 0; lane < servers.size(); ++lane) {
    ASSERT_TRUE(eventually([&] { return worker.up.contains(lane); }));
    std::set<Queue> silent;
    for (Queue queue = 0; queue < queues; ++queue) {
      worker.engine->pull(lane, queue);
      worker.engine->enqueue(lane, queue, "task");
      silent.insert(queue);
    }
    ASSERT_TRUE(eventually([&] {
      for (const Delivery& task : std::exchange(worker.tasks, {})) silent.erase(task.queue);
      return silent.empty();
    })) << "queue "
        << *silent.begin() << " of lane " << lane;
  }
}

TEST_F(Queues, AReceiptFromBeforeARestartTakesNoTask) {
  Peer& control = join("control-0");
  control.accepts = false;
  control.engine->enqueue(0, 1, "old");
  control.engine->pull(0, 1);
  ASSERT_TRUE(eventually([&] { return control.tasks.size() == 1; }));
  servers[0].kill();
  servers[0].start();
  ASSERT_TRUE(eventually([&] { return control.downs == 1 && !control.up.empty(); }));

  control.engine->enqueue(0, 1, "new");
  control.engine->pull(0, 1);
  ASSERT_TRUE(eventually([&] { return control.tasks.size() == 2; }));
  control.engine->accept(0, control.tasks[0].receipt);
  control.engine->pull(0, 1);
  ASSERT_TRUE(eventually([&] { return control.tasks.size() == 3; }, 5s));
  EXPECT_EQ(control.tasks[2].task, "new");
}

TEST_F(Queues, AWishOutlivesItsRequests) {
  Peer& control = join("control-0");
  bool enqueued = false;
  const auto enqueue_at_the_third = [&](int refusals) {
    if (refusals >= 3 && !std::exchange(enqueued, true)) control.engine->enqueue(0, 1, "late");
  };
  EXPECT_EQ(pull_bare(50ms, enqueue_at_the_third), "late");
}

// A real connection, on which the first pull request for each queue is lost.
class LosingConnection final : public NatsConnection {
 public:
  explicit LosingConnection(std::unique_ptr<NatsConnection> real) : real_(std::move(real)) {}

  void publish(Outgoing message) override {
    const bool is_pull = message.subject.starts_with("$JS.API.CONSUMER.MSG.NEXT.");
    if (!is_pull || ++requests[message.subject] > 1) real_->publish(std::move(message));
  }
  void publish_first(Outgoing message) override { real_->publish_first(std::move(message)); }
  [[nodiscard]] bool has_unwritten() const override { return real_->has_unwritten(); }
  [[nodiscard]] uint64_t published_bytes() const override { return real_->published_bytes(); }
  [[nodiscard]] uint64_t departed_bytes() const override { return real_->departed_bytes(); }
  Result<> write() override { return real_->write(); }
  Result<> read(const std::function<void(const Incoming&)>& take) override {
    return real_->read(take);
  }
  [[nodiscard]] int socket() const override { return real_->socket(); }

  std::map<std::string, int> requests;  // By subject.

 private:
  std::unique_ptr<NatsConnection> real_;
};

TEST_F(Queues, ALostRequestIsMadeAgainWithinSecondsIfATaskWaitsForIt) {
  Peer& control = join("control-0");
  const NatsSettings settings = settings_of("worker");
  const auto dialer = make_nats_dialer(settings, servers[0].url()).value();
  LosingConnection connection(dialer->dial(Session::subjects(settings, "a.b")).value());
  Session session(connection, settings, 0, "a.b", 45min);
  for (const Queue queue : {1, 2})
    session.obey({.kind = LaneCommand::Kind::pull, .queue = queue}, loop.now());
  control.engine->enqueue(0, 1, "task");
  std::vector<LaneEvent> events;
  const auto has_task = [&] {
    session.advance(loop.now());
    EXPECT_TRUE(connection.write());
    EXPECT_TRUE(connection.read([&](const Incoming& in) { session.take(in, loop.now(), events); }));
    return !events.empty() && events.back().delivery.task == "task";
  };
  EXPECT_TRUE(eventually(has_task, 15s));
  EXPECT_EQ(connection.requests["$JS.API.CONSUMER.MSG.NEXT.v0q1.workers"], 2);
  EXPECT_EQ(connection.requests["$JS.API.CONSUMER.MSG.NEXT.v0q2.workers"], 1);
}

// It takes over four minutes, so it runs only with --gtest_also_run_disabled_tests. Run it for a
// new release of the server, or a change to its accounts (journal/bug-h102-lost-pulls.md).
TEST_F(Queues, DISABLED_AnOldRequestStillBringsItsTaskAtOnce) {
  Peer& control = join("control-0");
  Peer& worker = join("worker");
  worker.engine->pull(0, 1);
  run_for(250s);
  control.engine->enqueue(0, 1, "task");
  ASSERT_TRUE(eventually([&] { return !worker.tasks.empty(); }));
  EXPECT_FALSE(worker.tasks[0].is_repeat);
}

TEST_F(Queues, AWishOutlivesTheAbsenceOfItsQueue) {
  NatsSettings too_few = settings_of("control-0");
  too_few.queues = 1;
  Peer& first = start(too_few);
  ASSERT_TRUE(eventually([&] { return !first.up.empty(); }));
  const Peer* second = nullptr;
  NatsSettings enough = settings_of("control-1");
  enough.own_lanes = {0};
  loop.after(300ms, [&] { second = &start(enough); });
  bool enqueued = false;
  const auto enqueue_once_it_exists = [&](int /*refusals*/) {
    if (second == nullptr || second->up.empty() || std::exchange(enqueued, true)) return;
    first.engine->enqueue(0, 1, "late");
  };
  EXPECT_EQ(pull_bare(50ms, enqueue_once_it_exists), "late");
}

}  // namespace patchcensus
