// The leaves that a worker is computing, and how users share the worker.
//
// Each user has two turns on a worker, one for ordinary leaves and one for urgent ones. Short
// leaves run one after another, in the order of their queues. A long leaf holds up only its own
// turn: other users' leaves start beside it, and those of the same turn go to a deferred queue, so
// that they hide nobody's tasks. journal/hostile-user.md has the reasons.
#pragma once

#include <map>
#include <set>

#include "cluster/messages.h"
#include "engine/engine.h"

namespace patchcensus {

class RunningLeaves {
 public:
  void start(const Order& order, Instant now);
  void end(const Order& order);

  [[nodiscard]] bool empty() const { return leaves_.empty(); }
  [[nodiscard]] std::set<std::string> jobs() const;

  [[nodiscard]] bool has_short_leaf(bool urgent, Instant now) const;

  // Whether a leaf of a user who has none here could start.
  [[nodiscard]] bool has_room(bool urgent, Instant now) const;

  [[nodiscard]] bool can_start(const Order& order, Instant now) const;
  [[nodiscard]] bool waits_for_a_long_leaf(const Order& order, Instant now) const;

  // When the next short leaf will have become long, or Instant::max().
  [[nodiscard]] Instant next_change(Instant now) const;

  // Idle workers pull the deferred queues, but under load there may be none. So a worker that has
  // deferred a task searches that queue whenever the task's turn is free. It puts back what it
  // cannot start, until it meets a task for the second time.
  void note_deferred(const Task& task, Lane lane, Queue queue);
  void note_put_back(const Task& task, Lane lane, Queue queue);
  [[nodiscard]] bool is_searching(Lane lane, Queue queue) const;

 private:
  using Turn = std::pair<bool, std::string>;  // Whether it is urgent, and the user.
  using TaskId = std::tuple<std::string, uint64_t, uint32_t>;

  struct Leaf {
    std::string job_id;
    Instant long_at;
  };

  struct Search {
    std::set<Turn> turns;
    std::set<TaskId> seen;
  };

  static Turn turn_of(const Order& order) { return {order.urgent, order.user}; }

  std::map<Turn, Leaf> leaves_;
  std::map<std::pair<Lane, Queue>, Search> searches_;
};

}  // namespace patchcensus
