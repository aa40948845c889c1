// How a worker shares its cores between users (journal/sharing-workers.md).
//
// A user's leaf could wait for another's in three places, and each has a rule:
//
//     In the queue        Users have queues of their own (engine.h), and a worker pulls from each
//                         until that user holds an equal part of it.
//     For a thread        Other users' leaves start beside those that fill the cores.
//     For the processor   A user who has lately computed much runs at a low priority
//                         (net/time_account.h).
//
// A leaf whose order gives way starts only on a core that no other wants. It runs at a low
// priority, and the others start as if it were not there.
#pragma once

#include <list>
#include <map>
#include <tuple>

#include "engine/engine.h"
#include "exec/order.h"

namespace patchcensus {

// Of all users together. Each running leaf takes a thread, and may take much memory.
inline constexpr uint32_t most_leaves_per_core = 4;

// The leaves that a worker holds, started or not, counted by the queues that they belong in.
class HeldLeaves {
 public:
  explicit HeldLeaves(uint32_t cores) : cores_(cores) {}

  void add(Lane lane, const Order& order);

  [[nodiscard]] bool has_room_for(Lane lane, uint32_t flow, bool urgent) const;
  [[nodiscard]] uint32_t count() const { return count_; }

 private:
  uint32_t cores_;
  uint32_t count_ = 0;
  std::map<std::tuple<Lane, uint32_t, bool>, uint32_t> counts_;
};

// Whether a leaf of this order may start beside those that run.
[[nodiscard]] bool has_turn(const Order& order, const std::list<Order>& running, uint32_t cores);

}  // namespace patchcensus
