// Real engines on real servers, all on one loop that a test runs until something has happened.
#pragma once

#include <gtest/gtest.h>
#include <deque>
#include <random>
#include <set>

#include "engine/nats_engine.h"
#include "net/asio_loop.h"
#include "support/nats_server.h"

namespace patchcensus {

using namespace std::chrono_literals;

// An engine, and a record of what it has told its listener.
struct Peer final : EngineListener {
  void on_lane_up(Lane lane) override { EXPECT_TRUE(up.insert(lane).second); }
  void on_lane_down(Lane lane) override {
    EXPECT_EQ(up.erase(lane), 1);
    ++downs;
  }
  void on_message(Lane lane, std::string message) override {
    EXPECT_TRUE(up.contains(lane));
    messages.push_back(std::move(message));
  }

  std::unique_ptr<NatsEngine> engine;
  std::set<Lane> up;
  int downs = 0;
  std::vector<std::string> messages;
};

class Lanes : public testing::Test {
 protected:
  NatsSettings settings_of(const std::string& address) {
    if (servers.empty()) servers.emplace_back();
    const bool is_control = address.starts_with("control-");
    NatsSettings settings{.user = is_control ? nats_control_user : nats_worker_user,
                          .password = NatsServer::password,
                          .tls = client_tls,
                          .address = address,
                          .control = is_control};
    for (const NatsServer& server : servers) settings.lane_urls.push_back(server.url());
    return settings;
  }

  Peer& start(const NatsSettings& settings) {
    Peer& peer = peers.emplace_back();
    peer.engine = open_nats_engine(loop, settings).value();
    peer.engine->start(peer);
    return peer;
  }

  // Names that begin with "control-" are control nodes.
  Peer& join(const std::string& address) {
    Peer& peer = start(settings_of(address));
    EXPECT_TRUE(eventually([&] { return peer.up.size() == servers.size(); })) << address;
    return peer;
  }

  void run_for(Duration duration) {
    loop.after(duration, [&] { loop.stop(); });
    loop.run();
  }

  bool eventually(const std::function<bool()>& condition, Duration limit = 30s) {
    for (const Instant end = loop.now() + limit; !condition() && loop.now() < end;) run_for(1ms);
    return condition();
  }

  static std::string noise(size_t size_bytes) {
    std::mt19937_64 random(size_bytes);
    std::vector<uint64_t> words(size_bytes / 8 + 1);
    for (uint64_t& word : words) word = random();
    return {reinterpret_cast<const char*>(words.data()), size_bytes};
  }

  AsioLoop loop{1};
  TlsFiles client_tls;
  std::deque<NatsServer> servers;
  std::deque<Peer> peers;
};

}  // namespace patchcensus
