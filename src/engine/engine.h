// What the cluster's logic asks of the task engine: queues to pull from, and messages.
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

using Queue = uint32_t;
inline constexpr Queue open_queue = 0;   // For branches. Every worker always pulls it.
inline constexpr Queue spare_queue = 1;  // Workers pull it when they have little else to do.

// A flow is one set of queues for leaves. A driver gives each user a flow, so that one user's
// leaves do not stand behind another's.
inline constexpr uint32_t flows = 4;
[[nodiscard]] constexpr Queue urgent_queue(uint32_t flow) {
  return 2 + flow;
}
[[nodiscard]] constexpr Queue queue_of_pool(uint32_t pool, uint32_t flow = 0) {
  return urgent_queue(flow) + (1 + pool) * flows;
}
[[nodiscard]] constexpr uint32_t queue_count(uint32_t pools) {
  return queue_of_pool(pools);
}

// Besides its own address, every control node listens to this one.
inline constexpr std::string_view control_address = "control";

// And every worker to this one, to which only control nodes may send. Do so seldom: a server does
// not ping a client to which it has just delivered something, and so keeps one that is frozen.
inline constexpr std::string_view workers_address = "workers";

struct Delivery {
  Queue queue = 0;
  std::string task;
  std::string receipt;
  bool is_repeat = false;  // It went to another worker before, who may only be slow to accept it.
};

class Engine {
 public:
  virtual ~Engine() = default;

  // Sends a message as long as any task's answer. It arrives whole or not at all, and is lost only
  // if a connection breaks, nobody has that address, gigabytes of others are on their way there, or
  // its receiver falls silent (chunks.h).
  // Messages of up to 2 MiB keep their order; a larger one goes at its receiver's pace, and later
  // ones may pass it.
  virtual void send(Lane lane, std::string_view address, std::string message) = 0;

  // Adds a task of at most 5 MiB to the end of a queue. A lane forgets tasks that have waited for
  // half an hour or behind which 100,000 are waiting, and drops new ones while it holds 1 GiB.
  virtual void enqueue(Lane lane, Queue queue, std::string task) = 0;

  // Asks for one task. The wish stands until on_task answers it or the lane goes down.
  virtual void pull(Lane lane, Queue queue) = 0;

  // Takes back every wish for a task from this queue. One that is on its way may still come.
  virtual void stop_pulling(Lane lane, Queue queue) = 0;

  // Takes a delivered task off its queue. Without this it soon goes to another worker.
  // It reaches the server after every message of up to 2 MiB that was sent on this lane before it.
  virtual void accept(Lane lane, std::string_view receipt) = 0;

  // How long a message has lately taken to the lane and back: about a millisecond if all is well.
  [[nodiscard]] virtual Duration lag(Lane lane) const = 0;
};

class EngineListener {
 public:
  virtual ~EngineListener() = default;

  // These two alternate, beginning with up. While a lane is down, calls on it do nothing, and
  // nothing from before is sent when it returns. A server that was frozen may still pass on what
  // had reached it, and keeps the tasks that it held.
  virtual void on_lane_up(Lane lane) = 0;
  virtual void on_lane_down(Lane lane) = 0;

  virtual void on_message(Lane lane, std::string message) = 0;
  virtual void on_task(Lane lane, Delivery delivery) = 0;
};

}  // namespace patchcensus
