// The task engine, as engine/engine.h describes it and worse: in bad weather, messages
// are also dropped, doubled and reordered on connections that stay up.
#pragma once

#include <list>
#include <set>

#include "engine/engine.h"
#include "sim/process.h"

namespace patchcensus::sim {

class Endpoint;
class Server;

struct Connection {
  Endpoint& endpoint;
  Server& server;
  Lane lane = 0;
  bool open = true;  // Its ends may not know yet that it is not.
  Instant last_sent;
  Instant last_received;
};

// One life of one lane's server.
class Server {
 public:
  Server(World& world, Lane lane) : process(world, fmt::format("lane-{}", lane), 0, {}) {}

  void admit(Connection& connection, const std::string& shared_address);
  void route(const std::string& address, const std::string& message);

  Process process;
  std::list<Connection> connections;

 private:
  std::map<std::string, std::map<std::string, Connection*>>
      listeners_;  // To each address, by name.
};

struct Lanes {
  std::vector<Server*> servers;  // The latest life of each.
  Instant last_work;             // When anything but a worker's presence was last sent.

  // One answer in a run may lose its end before it is sealed, as if in a worker's bad memory.
  enum class Garbling { not_yet, next_answer, done } garbling = Garbling::not_yet;

  uint32_t leads_to_kill = 0;  // Each as it is about to send what it has merged.
};

// One process's Engine.
class Endpoint final : public Engine {
 public:
  Endpoint(World& world, Lanes& lanes, Process& process, std::string shared_address);

  void start(EngineListener& listener);

  void send(Lane lane, std::string_view address, std::string message) override;
  [[nodiscard]] Duration lag(Lane lane) const override;

  // Breaks the connection. The process notices within `notice`, and reconnects after `outage`.
  void cut(Lane lane, Duration notice, Duration outage);
  void hang_up();

  void receive(Connection& connection, std::function<void(EngineListener&)> event);
  [[nodiscard]] const std::string& address() const { return process_.name(); }

 private:
  void connect(Lane lane);
  void transmit(Lane lane, std::function<void(Connection&)> arrive);
  [[nodiscard]] Duration delay_in_order(Instant& last);

  World& world_;
  Lanes& lanes_;
  Process& process_;
  std::string shared_address_;
  EngineListener* listener_ = nullptr;
  std::vector<Connection*> connections_;  // Null while a lane is down.
};

}  // namespace patchcensus::sim
