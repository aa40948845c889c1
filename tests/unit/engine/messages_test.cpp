#include <gmock/gmock.h>

#include "base/bytes.h"
#include "engine/chunks.h"
#include "unit/engine/lanes_fixture.h"

namespace patchcensus {

using testing::ElementsAre;
using Messages = Lanes;

TEST_F(Messages, ReachTheirAddressAloneAndInOrder) {
  Peer& control = join("control-0");
  Peer& odd = join("rack 1.*");
  Peer& other = join("rack 1.b");
  for (const char* text : {"one", "", "three"}) control.engine->send(0, "rack 1.*", text);
  control.engine->send(0, "rack 1.b", "yours");
  ASSERT_TRUE(eventually([&] { return odd.messages.size() == 3 && !other.messages.empty(); }));
  EXPECT_THAT(odd.messages, ElementsAre("one", "", "three"));
  EXPECT_THAT(other.messages, ElementsAre("yours"));
}

TEST_F(Messages, ToControlReachEveryControlNode) {
  Peer& first = join("control-0");
  Peer& second = join("control-1");
  Peer& worker = join("worker");
  worker.engine->send(0, control_address, "hello");
  ASSERT_TRUE(eventually([&] { return !first.messages.empty() && !second.messages.empty(); }));
  EXPECT_TRUE(worker.messages.empty());
}

TEST_F(Messages, InTheirThousandsAllArriveFromTheMomentThatALaneIsUp) {
  Peer& control = join("control-0");
  Peer& worker = join("worker");
  std::vector<std::string> sent;
  for (int index = 0; index < 4'000; ++index)
    control.engine->send(0, "worker", sent.emplace_back(std::to_string(index)));
  ASSERT_TRUE(eventually([&] { return worker.messages.size() == sent.size(); }));
  EXPECT_EQ(worker.messages, sent);
}

TEST_F(Messages, OfAwkwardSizesArriveWhole) {
  Peer& control = join("control-0");
  for (const size_t size : {chunk_bytes, chunk_bytes + 1, 2 * chunk_bytes, window_bytes,
                            window_bytes + 1, window_bytes + chunk_bytes, 5 * window_bytes - 1}) {
    control.messages.clear();
    control.engine->send(0, "control-0", noise(size));
    ASSERT_TRUE(eventually([&] { return !control.messages.empty(); })) << size;
    EXPECT_TRUE(control.messages[0] == noise(size)) << size;
  }
}

TEST_F(Messages, OfHundredsOfMegabytesArriveAndLetSmallOnesPass) {
  Peer& control = join("control-0");
  Peer& worker = join("worker");
  const std::string large = noise(300 << 20);
  worker.engine->send(0, "control-0", large);
  worker.engine->send(0, "control-0", "still here");
  ASSERT_TRUE(eventually([&] { return control.messages.size() == 2; }, 120s));
  EXPECT_TRUE(control.messages[0] == "still here");
  EXPECT_TRUE(control.messages[1] == large);
  EXPECT_EQ(control.downs + worker.downs, 0);
}

TEST_F(Messages, FromManySendersAtOnceAreNotMixed) {
  Peer& control = join("control-0");
  std::set<std::string> sent;
  for (int index = 0; index < 8; ++index) join(fmt::format("worker-{}", index));
  for (Peer& peer : peers) {
    peer.engine->send(0, "control-0", *sent.insert(noise(3 * window_bytes + sent.size())).first);
  }
  ASSERT_TRUE(eventually([&] { return control.messages.size() == sent.size(); }));
  EXPECT_TRUE(std::set(control.messages.begin(), control.messages.end()) == sent);
}

namespace {

void listen_as_frozen(LoopbackSocket& frozen, uint16_t port) {
  ASSERT_TRUE(frozen.connect(port));
  frozen.write(fmt::format(R"(CONNECT {{"user":"{}","pass":"{}"}})", NatsServer::user,
                           NatsServer::password) +
               "\r\nSUB to.frozen 1\r\nPING\r\n");
  frozen.read_through("PONG\r\n");
}

}  // namespace

TEST_F(Messages, ToAFrozenClientDoNotStallTheirSender) {
  Peer& control = join("control-0");
  LoopbackSocket frozen;
  listen_as_frozen(frozen, servers[0].port());

  // With the server's defaults, each of the last 4,000 would cost the sender 100 ms.
  control.engine->send(0, "frozen", noise(100 << 20));
  for (int count = 0; count < 6'000; ++count) {
    control.engine->send(0, "frozen", std::string(16 << 10, 'x'));
  }
  control.engine->send(0, "control-0", "through");
  EXPECT_TRUE(eventually([&] { return !control.messages.empty(); }, 15s));
  EXPECT_EQ(control.downs, 0);
}

TEST_F(Messages, ThatWaitCountAsMemoryAndTooManyDoNotWaitLong) {
  join("control-0");
  Peer& worker = join("worker");
  LoopbackSocket frozen;
  listen_as_frozen(frozen, servers[0].port());

  limit_memory_of_all_tasks(40 << 20);
  for (int count = 0; count < 3; ++count) worker.engine->send(0, "frozen", noise(4 << 20));
  EXPECT_TRUE(
      eventually([] { return is_behind_with_sending() && bytes_of_all_tasks() == 12 << 20; }));
  EXPECT_TRUE(eventually([] { return !is_behind_with_sending(); }, 40s));
  limit_memory_of_all_tasks(UINT64_MAX);
}

TEST_F(Messages, ThatAreLargeTakeTurnsAndADeadSenderLosesItsTurn) {
  join("control-0");
  LoopbackSocket senders;
  ASSERT_TRUE(senders.connect(servers[0].port()));
  senders.write(fmt::format(R"(CONNECT {{"user":"{}","pass":"{}"}})", NatsServer::user,
                            NatsServer::password) +
                "\r\nSUB in.senders.> 1\r\nPING\r\n");
  senders.read_through("PONG\r\n");

  // Two messages of 40 MiB begin, and neither goes on.
  Writer out;
  out.number(40 << 20);
  out.number(0);
  out.text("beginning");
  const std::string chunk = out.take();
  const Instant began = loop.now();
  for (const char* name : {"a", "b"}) {
    senders.write(
        fmt::format("PUB to.control-0 in.senders.{} {}\r\n{}\r\n", name, chunk.size(), chunk));
  }
  EXPECT_THAT(senders.read_through("MSG in.senders.b"), testing::EndsWith("in.senders.b"));
  EXPECT_GE(loop.now() - began, 1s);
}

TEST_F(Messages, ThatWaitForTheirTurnArriveWhole) {
  Peer& control = join("control-0");
  Peer& worker = join("worker");
  const std::string large = noise(40 << 20);
  for (int count = 0; count < 3; ++count) worker.engine->send(0, "control-0", large);
  ASSERT_TRUE(eventually([&] { return control.messages.size() == 3; }, 120s));
  EXPECT_EQ(std::ranges::count(control.messages, large), 3);
}

TEST_F(Messages, SentJustBeforeLeavingStillArrive) {
  Peer& control = join("control-0");
  Peer& worker = join("worker");
  for (int count = 0; count < 100; ++count) worker.engine->send(0, "control-0", "goodbye");
  worker.engine.reset();
  EXPECT_TRUE(eventually([&] { return control.messages.size() == 100; }));
}

TEST_F(Messages, ThatAreLongerThanTheReceiverAllowsAreDropped) {
  join("control-0");
  NatsSettings settings = settings_of("modest");
  settings.largest_message_bytes = 1 << 20;
  Peer& modest = start(settings);
  Peer& sender = join("sender");
  ASSERT_TRUE(eventually([&] { return !modest.up.empty(); }));
  sender.engine->send(0, "modest", noise((1 << 20) + 1));
  for (int count = 0; count < 5; ++count) sender.engine->send(0, "modest", noise(1 << 20));
  sender.engine->send(0, "modest", "last");
  ASSERT_TRUE(
      eventually([&] { return !modest.messages.empty() && modest.messages.back() == "last"; }));
  EXPECT_EQ(modest.messages.size(), 6);
}

}  // namespace patchcensus
