// What the cluster's logic asks of the task engine: messages to an address.
//
// Each control node runs a NATS server that knows nothing of the others: a *lane*. Every process
// connects to every lane, and the tasks of one attempt stay on one lane. Lanes hold no election and
// share no route, so a dead or frozen one cannot stall another. Nothing here is durable.
//
// An Engine and its listener are used from one thread, and no call blocks.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/loop.h"

namespace patchcensus {

using Lane = uint32_t;

// Besides its own address, every control node listens to this one.
inline constexpr std::string_view control_address = "control";

// And every worker to this one, to which only control nodes may send. Do so seldom: a server does
// not ping a client to which it has just delivered something, and so keeps one that is frozen.
inline constexpr std::string_view workers_address = "workers";

class Engine {
 public:
  virtual ~Engine() = default;

  // Sends a message as long as any task's answer. It arrives whole or not at all, and is lost only
  // if a connection breaks, nobody has that address, gigabytes of others are on their way there, or
  // its receiver falls silent (chunks.h).
  // Messages of up to 2 MiB keep their order; a larger one goes at its receiver's pace, and later
  // ones may pass it.
  virtual void send(Lane lane, std::string_view address, std::string message) = 0;

  // How long a message has lately taken to the lane and back: about a millisecond if all is well.
  [[nodiscard]] virtual Duration lag(Lane lane) const = 0;
};

class EngineListener {
 public:
  virtual ~EngineListener() = default;

  // These two alternate, beginning with up. While a lane is down, calls on it do nothing, and
  // nothing from before is sent when it returns. A server that was frozen may still pass on what
  // had reached it.
  virtual void on_lane_up(Lane lane) = 0;
  virtual void on_lane_down(Lane lane) = 0;

  virtual void on_message(Lane lane, std::string message) = 0;
};

}  // namespace patchcensus
