#include <future>
#include <thread>

#include "engine/nats_connection.h"
#include "unit/engine/lanes_fixture.h"

namespace patchcensus {
namespace {

// Carries one connection to a server. The server never learns that the client's side has ended.
class Relay {
 public:
  Relay(LoopbackSocket& listener, uint16_t server_port) : client_(listener.accept()) {
    EXPECT_TRUE(server_.connect(server_port));
    upwards_ = std::jthread([this] { client_.copy_to(server_); });
    downwards_ = std::jthread([this] { server_.copy_to(client_); });
  }
  ~Relay() {
    cut_off_client();
    server_.shut_down();
  }

  void cut_off_client() { client_.shut_down(); }

 private:
  LoopbackSocket client_;
  LoopbackSocket server_;
  std::jthread upwards_;
  std::jthread downwards_;
};

TEST(Dialer, GivesUpOnAServerThatGreetsAndThenFallsSilent) {
  LoopbackSocket listener;
  const auto dialer = make_nats_dialer({.address = "worker"},
                                       fmt::format("nats://127.0.0.1:{}", listener.listen()));
  std::future<bool> has_connected = std::async([&] { return (*dialer)->dial({}).has_value(); });
  LoopbackSocket server = listener.accept();
  server.write("INFO {}\r\n");
  const auto status = has_connected.wait_for(std::chrono::seconds(30));
  server.shut_down();
  EXPECT_EQ(status, std::future_status::ready);
  EXPECT_FALSE(has_connected.get());
}

TEST_F(Lanes, AConnectionFromBeforeAPartitionSwallowsNoMessage) {
  Peer& control = join("control-0");
  LoopbackSocket listener;
  NatsSettings settings = settings_of("worker");
  settings.lane_urls = {fmt::format("nats://127.0.0.1:{}", listener.listen())};
  Peer& worker = start(settings);
  const auto speak_once_up = [&](int downs) {
    ASSERT_TRUE(eventually([&] { return worker.downs == downs && worker.up.contains(0); }));
    worker.engine->send(0, "control-0", "here");
    ASSERT_TRUE(eventually([&] { return std::ssize(control.messages) > downs; }));
  };
  Relay before(listener, servers[0].port());
  speak_once_up(0);
  before.cut_off_client();
  const Relay after(listener, servers[0].port());
  speak_once_up(1);

  control.engine->send(0, "worker", "task");
  ASSERT_TRUE(eventually([&] { return !worker.messages.empty(); }));
  EXPECT_EQ(worker.messages[0], "task");
}

}  // namespace
}  // namespace patchcensus
