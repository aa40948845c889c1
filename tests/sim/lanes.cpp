#include "sim/lanes.h"

#include "cluster/messages.h"

namespace patchcensus::sim {
namespace {

constexpr Duration reconnect_every = 200ms;

bool is_answer_of_lead(const std::string& bytes) {
  const auto message = decode_message(bytes);
  const auto* answer = message ? std::get_if<PartAnswer>(&*message) : nullptr;
  return answer != nullptr && answer->effort.tasks > 0;
}

}  // namespace

void Server::admit(Connection& connection, const std::string& shared_address) {
  const std::string& name = connection.endpoint.address();
  listeners_[name][name] = listeners_[shared_address][name] = &connection;
}

void Server::route(const std::string& address, const std::string& message) {
  for (const auto& [name, to] : listeners_[address]) {
    to->endpoint.receive(*to, [lane = to->lane, message](EngineListener& listener) {
      listener.on_message(lane, message);
    });
  }
}

Endpoint::Endpoint(World& world, Lanes& lanes, Process& process, std::string shared_address)
    : world_(world),
      lanes_(lanes),
      process_(process),
      shared_address_(std::move(shared_address)),
      connections_(lanes.servers.size()) {}

void Endpoint::start(EngineListener& listener) {
  listener_ = &listener;
  for (Lane lane = 0; lane < connections_.size(); ++lane) {
    process_.after(world_.dice.up_to(20ms), [this, lane] { connect(lane); });
  }
}

void Endpoint::connect(Lane lane) {
  Server& server = *lanes_.servers[lane];
  if (!server.process.is_running()) {
    return process_.after(reconnect_every, [this, lane] { connect(lane); });
  }
  connections_[lane] = &server.connections.emplace_back(Connection{*this, server, lane});
  server.admit(*connections_[lane], shared_address_);
  listener_->on_lane_up(lane);
}

void Endpoint::cut(Lane lane, Duration notice, Duration outage) {
  if (!connections_[lane] || !std::exchange(connections_[lane]->open, false)) return;
  process_.after(world_.dice.up_to(notice), [this, lane, outage] {
    connections_[lane] = nullptr;
    listener_->on_lane_down(lane);
    process_.after(outage, [this, lane] { connect(lane); });
  });
}

void Endpoint::hang_up() {
  for (Lane lane = 0; lane < connections_.size(); ++lane) cut(lane, {}, {});
}

Duration Endpoint::delay_in_order(Instant& last) {
  Dice& dice = world_.dice;
  const Duration delay = dice.chance(world_.weather.lag) ? dice.any_scale(1s) : dice.up_to(500us);
  last = std::max(last, world_.now() + delay);
  return last - world_.now();
}

void Endpoint::transmit(Lane lane, std::function<void(Connection&)> arrive) {
  Connection* connection = connections_[lane];
  if (!process_.can_act() || !connection || !connection->open) return;
  Dice& dice = world_.dice;
  const Weather weather = world_.weather;
  Process& server = connection->server.process;
  const auto arrival = [connection, arrive = std::move(arrive)] { arrive(*connection); };
  if (dice.chance(weather.duplicate)) server.after(world_.some_time_late() - world_.now(), arrival);
  if (dice.chance(weather.overtake)) {
    server.after(world_.some_time_late() - world_.now(), arrival);
  } else if (!dice.chance(weather.drop)) {
    server.after(delay_in_order(connection->last_sent), arrival);
  }
  process_.risk_death();
}

void Endpoint::receive(Connection& connection, std::function<void(EngineListener&)> event) {
  if (!connection.open) return;
  process_.after(delay_in_order(connection.last_received),
                 [this, &connection, event = std::move(event)] {
                   if (connections_[connection.lane] == &connection) event(*listener_);
                 });
}

void Endpoint::send(Lane lane, std::string_view address, std::string message) {
  if (address != control_address) lanes_.last_work = world_.now();
  ++world_.counts["cost: messages sent"];
  if (lanes_.garbling == Lanes::Garbling::next_answer && address != control_address) {
    Message decoded = decode_message(message).value();
    if (auto* answer = std::get_if<PartAnswer>(&decoded); answer && !answer->bytes.empty()) {
      answer->bytes.pop_back();
      message = encode(decoded);
      lanes_.garbling = Lanes::Garbling::done;
    }
  }
  if (lanes_.leads_to_kill > 0 && process_.can_act() && is_answer_of_lead(message)) {
    --lanes_.leads_to_kill;
    world_.note("fault: a lead dies in its last merge");
    process_.kill();
  }
  transmit(lane, [to = std::string(address), message = std::move(message)](Connection& on) {
    on.server.route(to, message);
  });
}

// What an echo would meet now.
Duration Endpoint::lag(Lane lane) const {
  const Connection* connection = connections_[lane];
  if (!connection) return {};
  return std::max({connection->last_sent, connection->last_received, world_.now()}) - world_.now();
}

}  // namespace patchcensus::sim
