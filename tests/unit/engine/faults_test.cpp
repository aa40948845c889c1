#include <gmock/gmock.h>

#include "unit/engine/lanes_fixture.h"

namespace patchcensus {

using testing::ElementsAre;

// Every fault is tried with and without TLS, where libnats blocks in other places.
class Faults : public Lanes, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    const TlsFiles tls = GetParam() ? certificate("ours") : TlsFiles{};
    client_tls = {.ca_file = tls.cert_file};
    servers.emplace_back(tls);
    servers.emplace_back(tls);
  }

  TlsFiles certificate(const std::string& name) {
    const TlsFiles files{.cert_file = folder.path() / (name + ".pem"),
                         .key_file = folder.path() / (name + ".key")};
    const std::string command = fmt::format(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={} "
        "-addext subjectAltName=IP:127.0.0.1 -out {} -keyout {} 2>/dev/null",
        name, files.cert_file, files.key_file);
    EXPECT_EQ(std::system(command.c_str()), 0);
    return files;
  }

  ScratchFolder folder;
};

INSTANTIATE_TEST_SUITE_P(Tls, Faults, testing::Bool());

TEST_P(Faults, AKilledServerGoesDownAndNothingFromBeforeIsSent) {
  Peer& control = join("control-0");
  Peer& worker = join("worker");
  servers[0].kill();
  ASSERT_TRUE(eventually([&] { return control.downs == 1 && worker.downs == 1; }));
  control.engine->send(0, "worker", "while down");
  control.engine->send(0, "control-0", "while down");

  servers[0].start();
  ASSERT_TRUE(eventually([&] { return control.up.contains(0) && worker.up.contains(0); }));
  control.engine->send(0, "worker", "afterwards");
  ASSERT_TRUE(eventually([&] { return !worker.messages.empty(); }));
  EXPECT_THAT(worker.messages, ElementsAre("afterwards"));
  EXPECT_TRUE(control.messages.empty());
}

TEST_P(Faults, AFrozenServerGoesDownWhileTheOtherLaneWorksOn) {
  Peer& control = join("control-0");
  Peer& worker = join("worker");
  servers[0].freeze();
  for (int count = 0; count < 500; ++count) {
    worker.engine->send(0, "nobody", std::string(100 << 10, 'x'));  // Fills the socket.
  }
  worker.engine->send(1, "control-0", "around");
  ASSERT_TRUE(eventually([&] { return !control.messages.empty(); }));

  // About a second as a rule, but a crowded machine is given up to six.
  ASSERT_TRUE(eventually([&] { return control.downs == 1 && worker.downs == 1; }, 10s));
  EXPECT_THAT(worker.up, ElementsAre(1));
  servers[0].thaw();
  EXPECT_TRUE(eventually([&] { return control.up.size() == 2 && worker.up.size() == 2; }));
}

TEST_P(Faults, AServerFrozenMidMessageDeliversNoChunkOfIt) {
  Peer& control = join("control-0");
  Peer& worker = join("worker");
  const std::string large = noise(64 << 20);
  worker.engine->send(0, "control-0", large);
  run_for(10ms);
  servers[0].freeze();
  ASSERT_TRUE(eventually([&] { return control.downs == 1 && worker.downs == 1; }));
  servers[0].thaw();
  ASSERT_TRUE(eventually([&] { return control.up.size() == 2 && worker.up.size() == 2; }));

  const size_t earlier = control.messages.size();
  worker.engine->send(0, "control-0", large);
  ASSERT_TRUE(eventually([&] { return control.messages.size() > earlier; }));
  for (const std::string& message : control.messages) EXPECT_TRUE(message == large);
}

TEST_P(Faults, OurOwnFreezeIsNotHeldAgainstTheServers) {
  Peer& control = join("control-0");
  Peer& worker = join("worker");
  const ChildProcess freezer(
      {"sh", "-c", "kill -STOP $PPID; sleep 2; kill -CONT $PPID; echo thawed"});
  loop.offload([&] { std::ignore = freezer.read_line(); }, [&] { loop.stop(); });
  loop.run();
  run_for(1200ms);
  EXPECT_EQ(control.downs + worker.downs, 0);
}

TEST_P(Faults, LeavingDoesNotWaitLongForAFrozenServer) {
  Peer& control = join("control-0");
  servers[0].freeze();
  for (int count = 0; count < 200; ++count) {
    control.engine->send(0, "nobody", std::string(100 << 10, 'x'));
  }
  const Instant begun = loop.now();
  control.engine.reset();
  EXPECT_LT(loop.now() - begun, 5s);
}

TEST_P(Faults, StrangersNeverComeUp) {
  join("control-0");
  NatsSettings guesser = settings_of("guesser");
  guesser.password = "wrong";
  NatsSettings doubter = settings_of("doubter");
  doubter.tls.ca_file = certificate("theirs").cert_file;
  Peer& first = start(guesser);
  Peer& second = start(doubter);
  join("worker");
  run_for(500ms);
  EXPECT_TRUE(first.up.empty());
  EXPECT_TRUE(second.up.empty());
}

TEST_F(Lanes, AMissingCertificateIsBadInput) {
  const NatsSettings settings{
      .lane_urls = {"nats://127.0.0.1:1"}, .tls = {.ca_file = "no-such.pem"}, .address = "worker"};
  EXPECT_EQ(open_nats_engine(loop, settings).error().problem, Problem::bad_input);
}

}  // namespace patchcensus
